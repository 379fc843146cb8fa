# Bug: a member that returned after `proceed-without` served lost rows under a valid token

Found by an independent tester of client histories (a model). The member had been cut off, and forwarded a write as the partition ended.
Reads with a large `max_staleness_ms` then returned lost rows, although its status said that it had diverged. Release 0.2.0 has the bug too.

**Cause.** The epoch of a forwarded write's result labeled the node's own rows too. A diverged log also kept its freshness proofs.

**Fix.** Only the tokens of writes use the result's epoch. A node whose log has diverged has no freshness floor, so it serves no read.

**Tests.** `the_epoch_of_a_write_result_does_not_label_local_rows`, `a_member_that_returns_with_lost_writes_serves_no_read`.
