# An attempt to break the fixes of lost data and wrong answers

Status: current

A tester (a model) who wrote none of the fixes tried variants of the [16 faults of 0.3.0](reproductions-0.4.md#lost-data-and-wrong-answers) on a
release build of d1e29119. The nodes were separate processes on six cores, with their data in memory. Most variants ran once, and none under sustained load.

## Result

No variant lost an acknowledged write or broke P1 to P10. Fifteen faults were tried by running, and one only by reading.

The guard of deletes has two gaps, which showed in three of three runs and are not fixed:

- It accepts a negated range that no value satisfies: `{"q": {"$not": {"$lt": ""}}}`, and the same with `"$lt": false` or `"$gt": true`. The delete removes
  every row, as the filter says. But [the API](../../../docs/reference/api.md#write) promises a refusal, except among many alternatives.
  `is_consistent` in `crates/filter/src/tautology.rs` assumes that every range has a value. With `"$in": []` instead, the delete is refused.
  These three ranges are refused since this check.
- `"delete_if": null` and `"deletes": null` succeed and delete nothing, whereas `"delete_filter": null` is refused.

| Fault | Tried by running | Only read | Result |
|---|---|---|---|
| A founder's snapshot | Old disks and old seeds after growth from 1 to 3 and from 2 to 5, beside running peers. From 1 to 3 and from 3 to 7, beside restarted peers. | The limit of 4 s | No stale count; none of 2,349 writes lost |
| Three founders of six | Growth from 1 to 2, 1 to 3, 2 to 4 and 3 to 6, with the seeds that refusals name. The founders start on old disks 7 s before the others. | | No stale count; none of 715 writes lost |
| An empty `$nin` | 700 random filters, and 26 degenerate ones, in `delete_filter` and `delete_if`; duplicate JSON keys | | The two gaps above. All 78 refused random filters matched every row. |
| A retry restores a row | 22 pairs of a held request and a later change, on a paused follower, leader and index node, with new and reused connections. They include aliases, conditions and deleted collections. Also restores, keys, bodies of 20 MB, 700 connections, two pauses and a killed leader. | Partitions, clock jumps | No held request undid a change. One without a conflict succeeds. With 0.3.0 the rows returned. |
| One cookie | Token lists over HTTP, with up to 21 overlapping requests and an index 2 s behind. The Python recipe's logic, without lag. | | 0 of 1,077 searches missed the note; 3 with a single cookie |
| `backup -` | Pipes, named pipes, `/dev/stdout`, `2>&1`, increments, a full device, a closed reader, and truncated or concatenated input | | Each failure exits with 1 and changes no row. With standard output closed (`>&-`), `backup -` exits with 0. |
| Nested paths | 350 of those filters against a model, in counts, sharded searches and both deletes. Each step of a rolling upgrade from 0.3.0, then a restart. | | No difference |
| The own row loses ties | 2,160 searches with and without shards: three metrics, both vector types, filters, groups, text, batches, aliases and token lists | | No own row missing |
| New long rows on shards | Eight kinds of new rows under each metric, on 6 shards of 20,000 × 96, at `k` 1 and 10 and with a filter | | Recall at least 0.997. Under `l2` and `cosine`, each tested row was the best hit for its own vector. |
| LangChain's `session=` | 11 methods and their asynchronous forms; three kinds of retriever | | Each used the given session |
| Tokens of lost writes | Two successive `proceed-without`, with and without shards. Tokens alone, in lists and merged, in six operations. | The stalled leader with a slow clock | All 3,024 requests with a lost token were refused, and no surviving token was called invalid |
| Mixed clusters with 0.2.0 | Nothing: no binary of 0.2.0 was available | The journal's entries and the version constants | Not tested |
| An upgrade forgets a dispute | The disputed directories of 0.2.0, started and restarted without the intact replica | | The wrong row did not spread. The damaged replica serves it during the dispute, [as documented](../../../docs/internals/checksums.md). |
| A wrong result is repeated | `delete_if`, repeated through a follower; a repeat on the damaged leader with the third replica down | `crates/log/src/repeats.rs` | The first result, or `OUTCOME_UNKNOWN` |
| A duplicate logs a purged row | Plain, conditional, filtered and 2.7 MB writes, repeated on every node after a purge and a kill of the leader | | The first result; the text was in no file |
| The graph's recall | The original workload on the default index, with another seed and 60,000 × 128 | | Recall 0.990 |

The first model of filters wrongly left floats out of ranges with integer bounds. The table has the run after that correction.
