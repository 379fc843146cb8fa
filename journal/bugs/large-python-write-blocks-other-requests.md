# Bug: a large write of the Python client failed the searches of its other sessions

Status: fixed

Found by an independent tester of the clients (a model), after [a LangChain add became one write](langchain-large-add-not-atomic.md). While 30 MB went over a link of 100 Mbit/s, every search of that client timed out.
Concurrent adds also made the leader look failed, so copies went to the followers and blocked those too.

**Cause.** All requests and pings to a node shared one stream. A frame blocks those behind it, and a node stops reading a stream that has 32 MiB in flight.

**Fix.** A write of 2 MiB or more uses a second connection. It fails over if its node is silent on either, unless its upload will end in time, or the node holds 32 MiB of that stream.
Once the caller has given up on a write, later writes follow it on its connection until it is answered, so they reach the node after it, as before.
That is no promise of order: a node runs the requests of a stream concurrently, and a delete can still commit before an abandoned large write, whose outcome is unknown.

**Later.** An independent tester of that fix (a model) found two regressions. A write never failed over if its upload was too slow to report progress, because only the first connection had pings.
And a balancer could lead the second connection to a node that was cut off. It now has pings too, and is used only if it reaches the same node.
`test_large_write_fails_over_from_a_leader_that_answers_pings` and `tests/known_bugs/fixed/large_python_write_sticks_to_cut_off_node.py` cover them.
The same tester then saw a large write pass a delete that had timed out on the first connection, which removed a confirmed row. `test_large_write_arrives_after_an_abandoned_small_write` failed before that was fixed.

**Cost.** One more connection and thread for each node that has had a large write. Behind a balancer's URL, large writes can still share the first connection.

**Tests.** `test_large_write_blocks_no_other_request` failed before the fix. `test_write_arrives_after_an_abandoned_large_write` covers the order of arrival.
