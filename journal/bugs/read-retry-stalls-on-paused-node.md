# Bug 116: a read's retry waited on a paused node

Found by an independent tester of the clients (a model). After `NOT_READY` from both healthy nodes, the read waited
for its whole timeout.

**Cause.** A node was asked again only once no attempt was pending. In a related lead, three attempts on paused
nodes left no room for a fourth.

**Fix.** In both clients, a hedge may return to a node that refused, after its backoff and within the budget. If
all three attempts are on silent nodes, a read gets a fourth on a node that answers, and a write always reaches a
new leader.

Not counting silent nodes at all passed the tests too, but was dropped: on a slow link every node looks silent, so
each would get a copy of a large request.

A fixed limit of four failed the Rust test, which pauses four nodes. Further attempts follow once all pending
nodes have been silent for 1 s.

**Test.** `test_read_returns_to_nodes_that_refused_it_while_another_is_paused`,
`test_request_continues_after_three_attempts_on_paused_nodes` and
`read_returns_to_a_node_that_refused_it_while_the_others_are_paused` failed before the fix. The tester's script
passes.

**Later.** A write [also gets a fourth attempt on a follower](write-stalls-on-three-paused-nodes.md).
