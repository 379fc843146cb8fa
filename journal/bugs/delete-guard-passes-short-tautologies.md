# Bug: the guard of deletes passes some short filters that every row matches

Status: open

Found by an independent tester of [the guard](long-tautology-deletes-all-rows.md) (a model). `{"$or": [{"a": {"$ne": "refund"}}, {"a": {"$match": "refund"}}]}` and three similar filters deleted all rows.

**Cause.** `is_implied` and `matches_key` in `crates/filter/src/tautology.rs` do not relate `$match` to keys or ranges, an array to its elements, or a range with one value to that value.

**Tried.** Nothing yet.

**Test.** `tests/known_bugs/deterministic/delete_guard_passes_short_tautologies.py`, as an expected failure.
