# Bug: after a restart, BM25's statistics count some rows twice

Found by an independent tester of [an earlier fix](text-statistics-count-rows-twice.md) (a model). After SIGKILL during inserts, a unique term scored 9.85 instead of 10.36, in 4 of 17 kills.
The matching rows were right. The error often survived a later restart. One run with SIGTERM on a busy machine showed it too.

**Cause.** A saved text index can hold rows that are newer than its header's timestamp. The load only marks them as removed, the replay adds them again, and the statistics count removed documents.

**Fix.** The load rewrites each segment from which it has removed a document (`crates/index/src/text/mod.rs`). No file changes.

**Cost.** A start rewrites those segments in memory, in parallel. That was not timed.

**Tests.** `rows_that_a_load_drops_from_the_saved_index_do_not_count` failed without the fix. `tests/known_bugs/fixed/crash_counts_rows_twice_in_bm25.py` showed the bug in 20 of 20 runs before it, and in none of 20 after it.
