# Bug: a sharded search keeps running after its caller has left

An independent tester (a model) found both cases with a costly filter and a timeout of 600 s. In the 5 s after the disconnect,
an index node used about 4 CPU seconds, and the replicas behind a lagging node about 8.

**Cause.** Subqueries and a log node's forwarded reads travel in a shared `Multiplex` call, from which no request could be withdrawn.

**Fix.** The new request `CancelReads` stops reads of its own stream. Every 100 ms, a connection names its unanswered reads
whose futures were dropped. It repeats that until each has its response, so the node remembers nothing about reads that
have not started. Nodes before release 0.3 are not sent it. Reads that an application of the Rust client drops stop too.

A call for each search, as [row reads](index-node-abandoned-reads.md) have, took 2 to 7 times as long for small requests.
Neither the filter nor the timeout tells in advance which search will be slow.

**Cost.** A read that leaves its batch is entered in a table of its stream; we did not measure that. A stream with 4,096
requests or 32 MiB in flight reads a cancellation only after one of them ends.

**Test.** `a_dropped_read_leaves_its_shared_stream` (`contract`) failed without the cancellations. The script passes, with
0.0 CPU seconds after the disconnect.
