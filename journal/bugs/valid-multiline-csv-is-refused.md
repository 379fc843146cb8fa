# Bug: a semicolon in a file's only multiline note made `import` refuse it

Found by an independent tester of the import fixes (a model).

**Cause.** [The check for stray quotes](csv-stray-quote-merges-invalid-row.md) took the words before the semicolon for an id.

**Fix.** That id must have the type of the record's own. If both are text, the file is ambiguous and stays refused.

**Test.** `line_of_text_is_no_row_beside_an_integer_id` failed before the fix. The tester's script passes.

**Later.** A reviewer (a model) saw that even a file with every cell quoted was refused if its ids were text, so no way of writing it helped.
A quoted name in the header now shows that the writer quotes, and the message advises
quoting everything. `quoted_header_shows_that_a_file_uses_quoting` failed before.

An independent tester of the import fixes (a model) saw that a file with semicolons and integer ids is refused if every multiline note has a line
like `2024-01-01; started`. That stays: the line is also a row with a text id, the refusal changes nothing, and quoting the header ends it.
