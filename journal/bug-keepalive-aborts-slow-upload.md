# Bug 119: the Python keepalive aborted a slow upload

Found by an independent tester of the clients (a model). At 50 kB/s, each batch was cut off after 10 s.

**Cause.** Only input counted as activity, and the ping queued behind the upload.

**Fix.** An HTTP/2 ping follows each 64 KiB of a request, so the node answers while the upload arrives. Watching
the socket's progress was rejected, since buffers on the path can hold a whole batch.

**Test.** `test_upload_makes_the_node_answer_pings_throughout` failed before the fix. The tester's script passes.

**Later.** The Rust client had the same limit, and both clients took an upload of over 1 s for a silent node and sent
failover copies over the same link. hyper offers no way to send pings, so the node now sends its state every 100 ms
while one frame keeps arriving. A call asks for that in its metadata, since other programs may not expect such frames.
The node accepts HTTP/2 frames of 16 KiB, not 256 KiB, because only a complete one shows
progress. The cost is more system calls in a bulk load. The test is `a_node_reports_its_state_during_a_slow_upload`.

The clients no longer ask for these reports, which [kept writes on one slow node](bug-one-slow-node-fails-requests.md).
So these later cases are [open again](bug-slow-uplink-fails-large-writes.md).
