# Bug: some `NOT_READY` errors had no `watermark` or `retry_after_ms`

An independent tester (a model) saw it on a read that was in flight when its node became divergent. A developer (a model) then read every source of that code.

**Cause.** The gate builds a complete error, but later checks returned the log's error unchanged.

| Source | Lacked | Now |
|---|---|---|
| A divergent or forked node, after the gate: reads, hybrid searches on shards, `Dump` | Both | Watermark 0, as from the gate, and a jittered delay |
| The gate's second check of the token | Both | The read waits or is forwarded, as after the first check |
| The check of the token before a search over shards | Both | The admitted watermark and a jittered delay |
| A hybrid search whose log node lacks a shard's hit | The delay | A jittered delay |
| `POST /v1/cluster/purge` without a leader | Both | `UNAVAILABLE`, like other requests that are no reads |

Refusals of subqueries, pulls and heartbeats stay between nodes, and are unchanged.

**Tests.** `an_admitted_read_on_a_forked_node_gets_a_watermark_and_a_retry_delay`, `a_token_that_becomes_unknown_while_the_view_opens_is_treated_as_lag`,
`a_token_of_an_unknown_epoch_gets_a_watermark_and_a_retry_delay`, `an_unknown_hit_of_a_shard_is_refused_with_a_watermark_and_a_retry_delay` and `a_purge_without_a_leader_is_unavailable`.

**Cost.** None. The purge keeps its HTTP status, 503.
