# Bug 46: `remove-node` dropped the last ready copy if its replacement died during the drain

Found by an independent tester of the core (a model). The command reported success, and every search then got
`NOT_READY`.

**Cause.** A copy drained for 3 s, but a dead replacement counted as live for 5 s. No copy was then built on the leaving
node.

**Fix.** A copy is dropped only after another has reported ready after the end of the drain. Three related cases: a
switch of layouts also waits for a new report of each shard; a leaving node builds a shard that no running node has; and
an outgoing copy that is briefly not ready stays unless another serves. Each drain and switch takes up to one round of
reports longer.

**Tests.** The first four in `shard/src/planner/tests/map_changes.rs` failed before the fix. The script passes 2 of 2.
