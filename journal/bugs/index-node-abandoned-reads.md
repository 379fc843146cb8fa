# Bug 58: abandoned reads through an index node blocked writes and strong reads

An independent tester of the limits (a model) found it. Reads that waited for a future token outlived their callers,
and filled the log node's wait queue and the call that writes shared.

**Cause and fix.** Those of [abandoned writes](index-node-write-survives-disconnect.md): each row read now has a
call of its own, which ends with its caller. Writes also have separate connections, so waiting reads cannot delay them.

**Cost.** These reads share no frames. A `get` of up to 16 ids with a timeout of at most 1 s still does, and can outlive its caller by that second.

**Test.** `a_read_stops_on_the_log_node_when_its_caller_disconnects` (`contract`) failed without the fix. The script passes.

**Review.** A second tester (a model) showed that 1,024 waiting reads then used all HTTP/2 streams of the connection, and
stopped other reads. Further connections now open on demand. The test above failed with 1,100 reads before; the tester's script passes.
