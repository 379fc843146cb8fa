# Bug 119: the Python keepalive aborted a slow upload

Found by an independent tester of the clients (a model). At 50 kB/s, each batch was cut off after 10 s.

**Cause.** Only input counted as activity, and the ping queued behind the upload.

**Fix.** An HTTP/2 ping follows each 64 KiB of a request, so the node answers while the upload arrives. Watching
the socket's progress was rejected, since buffers on the path can hold a whole batch.

By reading, the Rust client's keepalive has the same limit for a request that needs over 10 s to upload. hyper
sends those pings, and that was neither tested nor changed. `import` sizes its batches to the link.

**Test.** `test_upload_makes_the_node_answer_pings_throughout` failed before the fix. The tester's script passes.
