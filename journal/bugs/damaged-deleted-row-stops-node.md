# Bug: an index that reads a damaged record of a deleted row stops its node

`sharded_cluster_keeps_promises_at_768_dimensions` failed in 3 of 8 runs of the whole suite. After a bit of a record file was flipped, an `index-pool` thread
of a log node panicked with "a row checkpoint file is damaged at a deleted row". The node kept its data, but stayed down. No release has the bug.

**Cause.** Only live rows are repaired. Background work cannot discard a read, so `recover_bytes` has nothing to return for a version that the peers have overwritten.
An update that needs such a version stopped the node too. In both cases the next start recovers.

**Fix.** The node starts again by itself: the reader blocks, and another thread replaces the process with `exec`. That also replaces two aborts for corrupt checkpoints and transfers.

| Option | Assessment |
|---|---|
| The vector index takes a substitute for an expired row | It is safe, since scores come from the store, and needs no restart. But the text index, the change stream, backups and updates read such rows too, and each would need a rule of its own. |
| Restart the node within the process, as after a divergence | The reader cannot return, so its thread cannot be joined, and it keeps the old rows in memory. |
| `exec` | Chosen. It covers every reader, and equals a crash for the files, which the fault tests exercise. It costs a restart for each such record. |

**A second fault.** With 31 damaged records instead of one, 1 of 8 runs of that test broke the contract: a read of a damaged row got `UNAVAILABLE`, which is for writes. It now gets `NOT_READY`.

**A third fault.** An independent tester (a model) saw 2 of 84 starts with one damaged byte discard the node's files, although the peers had the row.
The list of members is empty for a moment after a start, and the repair took that for a cluster of one. It now waits for the list.

**Tests.** `damaged_records::a_node_recovers_when_its_index_needs_a_record_that_the_peers_have_overwritten` and its variant for updates.
The older test in that file killed the peers, which then often served the old version from their checkpoints. They now shut down, so it always meets the later version.
