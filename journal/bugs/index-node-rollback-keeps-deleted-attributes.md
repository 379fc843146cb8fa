# Bug: after an index node crashed and returned to 0.3.0, no purge removed the files of 0.4.0

Found by an independent tester of the operator's tools (a model). All 100 deleted addresses stayed in the copy's saved indexes, although `purge` succeeded.

**Cause.** [The fix for log nodes](rollback-keeps-deleted-attributes.md) tests the store's cluster version, which the store of a shard does not have. Release 0.3.0 discards a copy,
with the files that it does not know, only after 0.4.0 has committed a row checkpoint. By the code, a crash during that checkpoint left record files in the same way.

**Fix.** When an index node opens a copy that 0.3.0 could still open, it first rewrites `rows/current` with a format version that 0.3.0 refuses. That release then always discards the copy.

**Cost.** One small durable write for each new or upgraded copy. If the disk is too full for that, the copy is rebuilt in memory. An index node that returns to 0.3.0 rebuilds its copies
after a crash too, as the manual says.

**Tests.** `release_0_3_cannot_open_a_copy_before_its_first_checkpoint` and `only_a_legacy_checkpoint_is_rewritten_to_exclude_its_release`.
