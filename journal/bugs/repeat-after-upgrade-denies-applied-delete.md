# Bug: a delete that 0.3.0 applied can get `INVALID_ARGUMENT` when it is repeated on 0.4.0

Status: open

Found by an independent tester of the write path (a model), in one of 2,859 repeats during a rolling upgrade. Release 0.3.0 accepts some filters that every row matches.
A repeat with the same `request_id` on an upgraded node is refused, with a code that means "not applied".

**Cause.** The node validates the filter before it looks up the `request_id`.

**Tried.** Nothing yet. The [lookup for a refused token](refused-token-hides-applied-write.md) could cover this refusal too.

**Test.** None. The tester's script needs the binary of 0.3.0, which the expected failures do not have.
