# Bug: after a restart, BM25's statistics count some rows twice

Status: open

Found by an independent tester of [an earlier fix](text-statistics-count-rows-twice.md) (a model). After SIGKILL during inserts, a unique term scored 9.85 instead of 10.36, in 4 of 17 kills.
The matching rows were right. The error often survived a later restart. One run with SIGTERM on a busy machine showed it too.

**Cause, by reading.** A saved text index can hold rows that are newer than its header's timestamp. The load only marks them as removed, the replay adds them again, and the statistics count removed documents.

**Tried.** Nothing yet. `load` in `crates/index/src/text/mod.rs` could rewrite a segment from which `retain_keys` has removed a document.

**Test.** `tests/known_bugs/timing_dependent/crash_counts_rows_twice_in_bm25.py`, as an expected failure.
