# Bug: pipelined writes restored deleted rows over TLS, or behind a full TCP window

Found by an independent tester of the clients (a model). A paused node held 50 pipelined upserts without a `request_id`, and their rows were deleted on another node. Over TLS, 49 rows returned.
Without TLS, 17 of 20 returned if each upsert had 60 KB.

**Causes.**

1. [An earlier fix](pipelined-writes-refused-after-pause.md) moved the connection's backlog below TLS. `tokio-rustls` reads ahead until the socket is empty, which ended the backlog before the requests were parsed.
2. The pause closed the receive window, so the sender's kernel held the later requests. They arrived after the stall, and counted as new.

**Fix.** The backlog is kept on the decrypted stream. No count of bytes can date what the sender held, so a response gets `Connection: close` if the node has stalled during the request's backlog and that has over 32 KiB.
With Linux's default buffers, a socket that nobody read took 57 to 122 KB, for writes of 40 bytes to 20 KB. The requests behind that response never run. That also ends the refusals on a connection that is never idle, so the earlier rule and its `ioctl` are gone.

**Cost.** After a stall, a client reconnects once if it had sent over 32 KiB. A pipelining client gets no response to the remaining requests.
One that is never idle can be refused for up to 32 KiB of requests first: in one probe, 44 writes over 1.2 s.

**Test.** `tests/known_bugs/fixed/tls_pipelined_write_restores_row.py` restored 19 and 17 of 20 rows without the fix.
`busy_pipeline_stays_refused.py` beside it checks that the refusals end, in place of the earlier rule's unit test.
