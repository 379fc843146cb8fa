# Bug: a repeat in another process reports a refused key for a write that applied

Status: open

It is accepted, and documented as [a limit](../../docs/reference/limits.md#indistinguishable-cases).

Found by an independent tester of the import and Python fixes (a model). The repeat raised `UNAUTHENTICATED`,
although the first call had stored the row.

**Cause.** Only the first process remembered that the outcome was unknown.

**Partial fix.** The ids that Python generates have a fixed 12-bit marker, which leaves 62 random bits for each
millisecond. A caller who passes a marked id repeats a write, in any process. One foreign UUID in 4,096 has the
marker by chance, and then gets `OUTCOME_UNKNOWN` in place of a refused key or token.

**Still open.** An id that the application created has no marker, so another process cannot tell its repeat from a
first call, which [must report the refusal](own-request-id-hides-invalid-token.md). The same holds in Rust.
With a valid key and a refused token, [the node now looks the id up](refused-token-hides-applied-write.md).

**No client can fix it.** Take two histories. In A, one process sends a write with the id X and the key K, the write
applies, its response is lost, and K is revoked. In B, that write is never sent, and K is revoked. In both, a new process
on another machine then sends X with K. It has the same arguments and no state. It also gets the same answers, because a
node must tell a caller without a valid key nothing about stored writes. So it returns the same code in A and B.
`UNAUTHENTICATED` is this bug in A. `OUTCOME_UNKNOWN` in B hides every wrong key from an application with its own ids,
which was tried and is the bug linked above. Only the application knows that it repeats a write, so
docs/reference/clients.md tells it to keep the outcome open.

The time in X does not help either. It is the same in A and B, because an application may store an id long before its first attempt, as in an outbox.

**Test.** `test_repeat_of_a_generated_id_is_recognized_without_process_state` failed before the fix. The tester's
script passes.

**Expected failure.** `tests/known_bugs/deterministic/repeat_in_other_process_reports_not_applied.py`.
