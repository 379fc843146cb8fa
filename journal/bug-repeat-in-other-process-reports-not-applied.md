# Bug: a repeat in another process reports a refused key for a write that applied

Status: open

Found by an independent tester of the import and Python fixes (a model). The repeat raised `UNAUTHENTICATED`,
although the first call had stored the row.

**Cause.** Only the first process remembered that the outcome was unknown.

**Partial fix.** The ids that Python generates have a fixed 12-bit marker, which leaves 62 random bits for each
millisecond. A caller who passes a marked id repeats a write, in any process. One foreign UUID in 4,096 has the
marker by chance, and then gets `OUTCOME_UNKNOWN` in place of a refused key or token.

**Still open.** An id that the application created has no marker, so another process cannot tell its repeat from a
first call, which [must report the refusal](bug-own-request-id-hides-invalid-token.md). The Rust client is
unchanged.

**Test.** `test_repeat_of_a_generated_id_is_recognized_without_process_state` failed before the fix. The tester's
script passes.

**Expected failure.** `tests/known_bugs/deterministic/repeat_in_other_process_reports_not_applied.py`.
