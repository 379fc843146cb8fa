# Bug: temporary read errors at the log's end lost acknowledged writes

Found by an independent tester of the store (a model). Two of three replicas got `EIO` for the end of their logs during one
start, and 100 of 300 rows were gone for good. It was the second loss from the fix of
[bug 52](unreadable-log-block-stops-replica.md), after [this one](transient-read-error-cuts-log.md).

**Cause.** A node took part with the log that it could read. That is safe only for a minority, and nothing counted such nodes.

**Fix.** A log with entries behind a read error stays closed, so the node writes and reports nothing. It retries each second.
It gives the entries up only when half of the voters answer with open logs that lack nothing, and the newest of those is in
its epoch and reaches the last entry that its own files name (`crates/log/src/wal/peer_logs.rs`).

Half of the voters intersect every quorum, so a holder of a committed entry drops it only after it has closed its own log and
then seen another intact holder. The holder that closes last sees none. This needs no record of the log's end, which a reboot can
erase. The comparison of last entries also covers most cases in which a peer has an old disk that it cannot detect.

The code that restored cut entries and kept their segments is gone.

| Rejected option | Reason |
|---|---|
| Always refuse to start | That is bug 52 |
| Report the recorded end of the log | After a power loss, `flushed-end` can be behind |
| Require a rejoin entry | After a reboot of all nodes, the others need this node's report, so one bad sector would stop the cluster |

**Cost.** A permanent error needs an operator if the node has the newest log and the others cannot elect a leader without it,
if it has missed a forced recovery, or if fewer than half of the voters are intact.

**Tests.** `a_read_error_discards_no_entry_that_the_peers_may_lack` and `the_logs_must_intersect_every_quorum`.
