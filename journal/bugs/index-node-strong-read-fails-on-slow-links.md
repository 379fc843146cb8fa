# Bug: on slow links, index nodes fail every strong search

Found by an independent tester of the store fixes (a model). At round trips of 400 ms between the log nodes, a strong search
through an index node returns 503 after its whole `timeout_ms`. Log nodes answer it. Release 0.2.0 fails on all nodes, and
[the fix for slow links](slow-links-stop-writes.md) reached only log nodes.

**Cause.** The index node abandoned each request for a confirmation after 300 ms, and the log node after 1 s.

**Fix.** After 300 ms the index node still asks the next log node, but keeps the earlier requests and takes the first
confirmation. Each request is sent after the reads that it answers have arrived, so any of them is linearizable. Both
nodes give up after 5 s.

**Cost.** A silent log node has several small requests pending.

**Test.** `late_confirmation_stays_pending_beside_the_next_request` fails if late requests are dropped. The script
passed 3 of 3 runs.
