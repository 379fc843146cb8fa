# Bug: a founder that returned to a machine snapshot served alone beside healthy peers

Status: fixed

Found by an independent tester (a model). A single node grew to three, and then rebooted with its old disk and its old command line, which had no seeds.
In 4 of 8 starts it acknowledged writes for up to 1 s, until a peer stopped it as diverged.

**Cause.** The node already asked every node that connected to it. But it completed both rounds with its own reports before the first one did.

**Fix.** A node with entries and no current flush record completes no round in its first 4 s. A peer needs at most 3 s to close a silent connection
and 0.5 s for its next ping. Polls count that time, so a paused process does not skip it. A node of the same cluster that has connected is then
awaited like a seed, because its answer can take longer than its greeting.

| Option | Outcome |
|---|---|
| Wait only on a sole voter | Two founders of five revive in the same way, as a test shows. |
| Wait also with a current flush record | Not built: every restart of a single node would take 4 s more. It would cover a node that returns to an unrebooted machine with its old seeds, but no resumed snapshot of memory. |
| No timer | None exists: disk and settings equal those of a single node that never grew, which must start. |

**Cost.** After a reboot, a node that finds no leader starts 4 s later. That includes a single node in a container without a shared `/dev/shm`.
If all later members are down or cut off for those 4 s, the node still cannot know.

**Tests.** The three in `crates/log/tests/cluster/machine_snapshots.rs` failed before the fix. The other tests of the log and the simulation
set the period to zero, because it would hide a wrong admission from them.
