# Bug: a kill during a delete by filter can still leave a single node with a load mismatch

Status: open

Found by an independent tester of the fixes (a model). A single node had a damaged long string, and was killed during deletes by filter.
After 2 of about 550 kills, its replay needed that string, and it served nothing until its rows were accepted. On 472b1dc7 that happened after 3 of 3.

**Cause.** A write that was logged but not yet applied has no [stored result](replayed-filter-needs-damaged-row.md).

The replay precedes the indexes, so it tests the row that an index had excluded. A power loss has the same effect on the last deletes.

**Partial fix.** If no peer has the string, the filter is evaluated in three-valued logic on the short attributes. That decides every row that the attribute index can exclude, on replicas too.

**Remaining.** A row that only the text index had excluded. Two fixes were rejected by reading:

| Option | Assessment |
|---|---|
| Refuse the write, which no client has seen applied | A learner, or a member that is added later, would apply it. After a power loss, the client may have its result. |
| Store the matches at the last step of the staged write too | It doubles the flushes, and those files must outlast a checkpoint between the step and the commit. |

**Test.** `the_short_attributes_can_decide_a_filter_that_tests_a_long_string` and `tests/known_bugs/fixed/filter_delete_reads_excluded_damaged_row.py`.
`tests/known_bugs/deterministic/killed_filter_delete_needs_damaged_row.py` shows the remainder, as an expected failure.
