# Bug: a large write of the Python client failed the searches of its other sessions

Status: fixed

Found by an independent tester of the clients (a model), after [a LangChain add became one write](langchain-large-add-not-atomic.md). While 30 MB went over a link of 100 Mbit/s, every search of that client timed out.
Concurrent adds also made the leader look failed, so copies went to the followers and blocked those too.

**Cause.** All requests and pings to a node shared one stream. A frame blocks those behind it, and a node stops reading a stream that has 32 MiB in flight.

**Fix.** A write of 2 MiB or more uses a second connection. It fails over if its node is silent on the first, or if its upload advances too slowly for its timeout.
Once the caller has given up on a large write, later writes follow it on its connection until it is answered. A delete could otherwise overtake it.

**Cost.** One more connection and thread for each node that has had a large write. If only that connection is blocked, the write waits up to 10 s for the keepalive, instead of 1 s.

**Tests.** `test_large_write_blocks_no_other_request` failed before the fix. `test_write_does_not_overtake_an_abandoned_large_write` covers the order.
