# Bug: a replica with a wrong row serves it throughout a dispute

Status: fixed

Found by a review of the manual's limits (a model), and reproduced by a developer (a model). One of three replicas is down, and another replays a log entry whose damage keeps its CRC.
Both running replicas become `disputed`, and a strong read on the damaged one returns the wrong vector. It takes a bug, faulty memory or such damage, and no majority that agrees.

**Cause.** Only a `divergent` replica refused reads. The two sides of a dispute see the same, so neither can know that it is the wrong one.

**Fix.** [Both sides refuse the collections that differ](../../docs/internals/checksums.md#during-a-dispute).

- A disputed node adds the checksum of each collection to its report, in a trailer that older builds ignore. Without the other side's, it refuses all collections. No marker changed.
- Heartbeats bring the collections to the index nodes. A copy may have its rows from the wrong side, so it refuses them until its checksum is verified after the dispute.
- A view from before the end of a dispute is refused too, since it can show a row that was overwritten to end it.
- The leader answers `OUTCOME_UNKNOWN` if a write's result depends on those rows. A wrong leader could otherwise confirm a conditional write that the intact replica refuses.
- The operator needs both sides' rows, so `export` got `--allow-disputed`.

In one run, all copies of a shard were refilled during the dispute, and the third replica then returned. Before the fix, 2,802 searches had the wrong score in the dispute, and 565 after it. With the fix, none had.

**Cost.** The intact side refuses too, also if the other side has a load mismatch or is dead. All collections are refused for up to 2 s at the start. That can also happen when a
third replica is merely late in one comparison. Each read loads one more shared pointer, which was not timed. The seconds before the first comparison remain uncovered, and so do index nodes of 0.3.0.

**Tests.** `tests/known_bugs/fixed/disputed_replica_serves_wrong_row.py` reads in six ways and exports on log nodes and index nodes. Two tests in `crates/log/tests/cluster/repeats.rs` and
`disputed_replica_repeats_wrong_result.py` required a `deleted_count` from a disputed leader. They now require `OUTCOME_UNKNOWN` there, and the same of the repeat as before.
`a_dispute_refuses_a_backup_and_a_divergence_ends_a_dump` sets `allow_disputed`.
