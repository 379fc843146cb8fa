# Bug 19: writes that expired in the queue leaked its capacity

**Found by:** An independent tester of recorded histories (a model).

**How it showed:** After 100 writes with `timeout_ms: 1`, a ready cluster committed nothing. One pause of 5.5 s blocked
a node's large writes.

**Cause:** The proposer skipped a batch that had no command left, without releasing its cost. The same happened when a
deposed leader returned forwarded batches.

**Fix:** `take_batch` returns a guard that releases the cost on drop. The write path's other limits (batch permits,
throttled writes, command cost, staged bytes, collection locks) were read and are guards already.

**Tests:** `writes_commit_after_many_have_expired_in_the_queue` and the two tests in `queue/mod.rs` failed before the
fix. Both scripts pass.
