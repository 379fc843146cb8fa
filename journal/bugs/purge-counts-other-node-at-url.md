# Bug: `purge` reports a stopped node as purged if another node answers at its URL

Status: fixed

Found by an independent tester of the operator's tools (a model). An index node stopped, and one with another number started at its address, as after the reuse of a pod's IP address.
`tidegate purge` printed `i0: purged` and exited with 0, while the files of i0 still had the deleted row. A voter that was added at a dead voter's URL had the same effect.

**Cause.** Neither the request nor the response named the node, so the answer of any node of the cluster counted.

**Fix.** The response names its node, and the purge fails for a node whose URL another one has taken. Earlier builds send no name, so their answers count as before until they are upgraded.

**Test.** `a_purge_fails_for_a_stopped_node_whose_url_another_node_has_taken`.
