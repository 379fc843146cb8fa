# Bug: an administrative request through an index node never ended if its log node fell silent

Found by a developer (a model) who looked for other cases of [the hanging backup](backup-hangs-on-silent-node.md). The log nodes were paused during
`PUT /v1/cluster/shards`, and the index node had not answered after 40 s.

**Cause.** The index node dropped its channel when it sent the request. The connection then counted as idle and sent no pings.

**Fix.** It keeps the channel until the response starts. The same request now gets `OUTCOME_UNKNOWN` after about 10 s. A long operation on a node that answers pings is not limited.

**Limit.** From the source: a command that talks directly to a paused node still waits for it, and a gRPC program that calls `Dump` needs its own timeout.

**Test.** `admin_request_ends_when_its_log_node_falls_silent` failed before the fix.
