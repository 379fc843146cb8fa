# Bug: another busy process starves a node's costly requests

Status: fixed

Found by a developer (a model) who [reproduced the documented limits](../decisions/system/admitted-limits-0.3.md). With 2,000 searches/s and a busy loop on each of the node's cores, a `get` and a write of 10,000 rows
took 7 s, until the loops ended. A batch timed out. The node's own cheap reads starved nothing, even in overload.

**Cause.** From 1,000 reads a second, costly work runs in Linux's idle class, which an unprivileged thread cannot leave.

**Why it stayed open.** We tried a build without that class. On a node with its own cores, the search p99 beside costly requests rose from 18, 37 and 17 ms to
79, 319 and 63 ms. It would not end the stalls either: below 1,000 reads a second such work has nice 16, and the batch still timed out beside the loops.
A fix must move work that has waited to a thread of higher priority, and neither a scan nor a parser can change threads.

**Fix.** The [scheduler](../decisions/serving/scheduler.md) replaces the idle class, and bulk work has a minimum share.

**Tests.** `every_class_keeps_its_minimum_share_on_a_busy_machine`.
`benchmarks/faults/isolation.py --busy-loops` measures the latency.
