# Bug: one temporary read error cut a replica's log for good

Found by an independent tester of request histories (a model). One `EIO` at the start of each of three replicas left 95
entries of over 300, also after restarts without a fault. It came from the fix of
[bug 52](unreadable-log-block-stops-replica.md).

**Cause.** Each start writes a frame that ends where its recovery ended, and later recoveries read that as a truncation.

**Fix.** The first fix restored the entries at a later start, which was too late if a leader had replaced them. Now the log
[stays closed](unreadable-tail-loses-acknowledged-writes.md) until it is readable or the peers have its entries.

**Test.** `a_read_error_discards_no_entry_that_the_peers_may_lack`.
