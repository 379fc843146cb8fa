# Bug 58: abandoned reads through an index node blocked writes and strong reads

An independent tester of the limits (a model) found it. Reads that waited for a future token outlived their callers,
and filled the log node's wait queue and the call that writes shared.

**Cause and fix.** Those of [abandoned writes](bug-index-node-write-survives-disconnect.md): each row read now has a
call of its own, which ends with its caller. Writes also have separate connections, so waiting reads cannot delay them.

**Cost.** These reads share no frames, which was not measured. An index node has at most about 1,000 of them in flight on
a connection, the log node's limit on HTTP/2 streams.

**Test.** `a_read_stops_on_the_log_node_when_its_caller_disconnects` (`contract`) failed without the fix. The script passes.
