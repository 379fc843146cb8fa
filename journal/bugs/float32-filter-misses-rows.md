# Bug 105: a float32 operand missed equal rows

Found by an independent tester of the clients (a model). A delete with `$lt` also removed the rows that pandas
calls equal.

**Cause.** A float32 reaches the database in two forms. The client and `import` store its shortest decimal, 0.7.
`to_dict` and `tolist` widen it to 0.699999988079071 before the client sees it. The operand had only the first
form.

**Fix.** The operand equals both: equality becomes `$in`, and a bound takes the form that puts both on the same
side. `$eq` beside `$in` on one attribute is refused if it needs that rewrite.

The suggested fix, sending the exact value, was rejected. It would miss imported rows and those that release 0.2.0
stored. A Python float is still compared exactly, so an operand that the caller has widened does not match a stored
0.7.

**Test.** `test_float32_operand_matches_its_exact_value_and_its_shortest_decimal` failed before the fix. The
tester's script passes.

**Later.** The rewrite [broke array operands](float32-array-operand-changes.md). Since that fix, `$eq` beside
`$in` is accepted.
