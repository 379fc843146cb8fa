# Bug: the guard of deletes passes some short filters that every row matches

Found by an independent tester of [the guard](long-tautology-deletes-all-rows.md) (a model). `{"$or": [{"a": {"$ne": "refund"}}, {"a": {"$match": "refund"}}]}` and three similar filters deleted all rows.

**Cause.** The guard assumed that a row can fail the filter unless one of its rules showed a contradiction. So each missing rule passed a tautology.
No rule related `$match` to keys or ranges, an array to its elements, or a range with one value to that value.

**Fix.** The guard passes a filter only if it finds a value for each attribute that makes a row fail it. `filter/src/candidates.rs` proposes values, and the code that tests
rows decides. A missing candidate now causes a refusal instead of a delete. The guard runs before the log, so logged commands keep their effect.

**Cost.** A filter is refused as if it matched every row when the only rows that fail it need an unusual spelling of a date-time, a string in a narrow range
without certain terms, or two different arrays at one nested path. The guard still ignores the size limit of attributes, so it passes a `$ne` of a string that no row could hold.

**Tests.** `tests/known_bugs/fixed/delete_guard_passes_short_tautologies.py`, and in `filter/tests/tautologies.rs`: `conditions_of_different_kinds_imply_each_other` and
`a_single_failing_value_suffices`. `the_search_is_exact_for_every_operator` and `the_search_is_exact_for_typed_operands` each compare 20,000 seeded filters with brute force, in both directions.
