# An independent check before release 0.4.0

A tester (a model) that wrote none of the code ran release builds of 97c78cb4 as separate processes, on an overloaded machine, so it judged no latency.
It found no lost write and no wrong answer.

| Subject | Runs | Result |
|---|---|---|
| Filtered counts after images and row differences | See [the bug](../../bugs/count-off-by-one.md) | Not reproduced |
| A closed log | 34 restarts of three nodes under writes, 31 of them with an unreadable block near the end of one or more logs | All of the checked rows remained. 11 restarts waited until the error ended. |
| `proceed-without` that loses writes | 24 in a row, with old or empty disks and running or paused index nodes | 21,134 reads showed their token's write, and 2,737 got `INVALID_TOKEN`. No shard kept a lost row, and no returning member became ready. |
| Disputes and `proceed-without` in the fault runner | 58 faults, and 35 more in a run that began with an upgrade | Passed |
| Loading nodes | One or two of five, with scoped and revoked keys, while each peer in turn was cut off | No wrong answer, no write applied twice |
| Held writes with keys of the log | 832 without a `request_id`: upserts, updates, deletes, filters and staged writes, over HTTP and `Multiplex` | None undid a later write. Without the later write, 38 of 104 applied. |
| Upgrades from 0.3.0 under faults | Unsharded and sharded, and two runs in which nodes went back and forth between the releases | [One incomplete refusal](../../bugs/upgrade-refusal-lacks-watermark.md). Six requests exceeded their timeout by over 4 s. |
| An emulated quota of 0.5 cores | 200 s of transfers, purges, rebuilds and member changes | All finished. Eight requests exceeded their timeout by over 4 s. |

`tidegate check faults --upgrade-from` failed with its default faults, because it sent `disk-stall` to nodes of 0.3.0. That fault now waits for the end of the upgrade.

## Recall on few shards

32 kinds of search, by query, filter and `k`, made up half of the traffic, and plain searches for 10 hits the rest. The writes replaced 2,000 to 5,000 rows a second at most.
Each cell is the lowest mean of any kind, from one run with 46 to 310 searches of that kind, against exact neighbors from NumPy.

| Data | Metric | Shards | Idle | Under writes |
|---|---|---|---|---|
| 92,000 MPNet embeddings | `cosine` | 2 | 0.960, random queries for 100 hits | 0.972 |
| 142,000 of those, projected to 64 dimensions | `cosine` | 2 | 0.983 | 0.983 |
| 292,000 × 64, 300 wide topics | `l2` | 2 | 0.969 | 0.969 |
| The same | `cosine` | 2, by hash | 0.972 | 0.981 |
| 292,000 × 64, 2,000 narrow topics | `dot` | 3 | 0.984 | 0.982 |

The runs lasted 100 to 200 s with at most 300 searches a second, so calibration may not have reached its cheapest rule.

## After the last fixes

Another tester (a model) that wrote none of the code recorded 16 histories of 100 to 170 s on a release build of 9cb9a213, with 1,446,145 requests, and checked them with a checker outside this repository. All passed.
They covered one to five replicas, shards, TLS, power loss, state transfers, disputes, forced recoveries, slow links, writes without a `request_id`, and rolling upgrades from 0.3.0.
In two of them a write without a `request_id` was overtaken: on a node of 0.3.0, and [on a slow link](../../bugs/slow-link-hides-paused-index-node.md).

Of nine runs on the earlier 80e9248f, two failed. One had timeouts at a load average of 464, and two writes without an outcome that the checker took as not applied. The other most likely met a stale firewall mark of the harness.
Its targeted tests found four bugs, which are among the [known issues](../../../docs/known-issues.md).

The histories do not check hybrid scores, the choice of approximate groups, `include_attributes` lists, keys and scopes, certificate rotation, the commands for import and backup, the TypeScript and LangChain clients,
a downgrade, the refusal of large or gRPC writes after a delay, or speed.
