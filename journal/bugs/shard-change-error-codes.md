# Bug: changes of the shard map returned wrong error codes

**Found by:** An independent tester of release 0.3.0 (a model), after a review of the code (a model).

**How it showed:** A change of the settings got `UNAVAILABLE`, and was then applied. A lagging node answered `NOT_FOUND` for an
index node that existed, and refused a rebalance because it knew no index nodes.

**Cause:** After `OUTCOME_UNKNOWN`, the node retried and returned only the last error. If the first attempt had committed, it built
a second change on top, so a rebalance could apply twice. Refusals came from the local map.

**Fix:** Once an attempt may have applied, the node repeats only the same conditional update. It succeeds if that commits, or if the
confirmed map equals the intended one, and otherwise returns `OUTCOME_UNKNOWN`. A refusal that depends on the map is decided again
after a quorum has confirmed the map.

The settings, `rebalance` and `remove-node` share this code. An index node that passes them on already reports `OUTCOME_UNKNOWN`
once it has sent the request.

**Costs:** A refusal takes a confirmation, and becomes `UNAVAILABLE` without a leader.

**Tests:** `crates/cli/tests/failure_cases/shard_commands.rs`.
