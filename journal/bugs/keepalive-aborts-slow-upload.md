# Bug 119: the Python keepalive aborted a slow upload

Found by an independent tester of the clients (a model). At 50 kB/s, each batch was cut off after 10 s.

**Cause.** Only input counted as activity, and the ping queued behind the upload.

**Fix.** An HTTP/2 ping follows each 64 KiB of a request, so the node answers while the upload arrives. Watching
the socket's progress was rejected, since buffers on the path can hold a whole batch.

**Test.** `test_upload_makes_the_node_answer_pings_throughout` failed before the fix. The tester's script passes.

**Later.** The Rust client had the same limit, and both clients took an upload of over 1 s for a silent node and sent
failover copies over the same link. hyper offers no way to send pings, so in commit e298ae0 the node sent its state every 100 ms
while one frame kept arriving. That [kept writes on one slow node](one-slow-node-fails-requests.md) and was removed, so these
cases are [open](slow-uplink-fails-large-writes.md).
