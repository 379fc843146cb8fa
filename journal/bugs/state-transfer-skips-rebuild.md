# Bug: a replica that caught up by a state transfer skipped a `rebuild`

Found by an independent tester of the recall fixes (a model). It kept its old index if the kind was unchanged.
So did a copy of a shard that caught up by a snapshot.

**Cause.** Only applying the request started a rebuild.

**Fix.** The catalog has the timestamp of each collection's last request. From cluster version 3 on, so do a checkpoint's manifest and
the first page of a shard's snapshot. An index that is older than the request is replaced. No checksum covers the timestamps,
because a replica that loads an older checkpoint lacks them.

**Cost.** About 20 bytes for each rebuilt collection.

**Tests.** `a_rebuild_that_a_state_transfer_skips_is_carried_out_once` and `a_copy_carries_out_a_rebuild_that_its_snapshot_skips`.
Both fail without the fix.
