# The promises of release 0.4.0, checked independently

Status: current

A model that wrote none of the code ran this check on a release build of d1e29119. It listed the promises of the brief, the README, the reference and the guides,
recorded clients' requests and responses under faults, and compared each response with a replay of the committed writes.

**No run lost an acknowledged write or gave a wrong answer.** Four of 18 runs failed on other checks, which [are below](#reports-of-the-harness).

## Runs

The harness is the testers' own. It is kept outside this repository, shares no code with `tidegate check`, and uses HTTP, gRPC, `Multiplex` and the Python client.
It was extended for TLS, cgroups, restores and text, hybrid and grouped searches. The new comparisons reported each of six deliberate corruptions of a record.
Each run had fresh random choices and 100 to 270 s of overlapping faults, on one machine with a load average of 25 to 290.
Unless stated, a cluster had three replicas and collections of 64 and 768 dimensions, with 5,000 to 30,000 ids each.

| Cluster and faults | Runs | Requests | Faults and operator actions |
|---|--:|--:|--:|
| Power loss and full, frozen or failing ext4 volumes, among the other faults | 1 | 65,354 | 59 |
| Five replicas with old and empty disks | 1 | 50,100 | 43 |
| Sharded, with six index nodes | 2 | 122,494 | 79 |
| 210,000 ids of 768 dimensions: 1 GB of files in a cgroup of 600 MiB on each node, with power loss | 1 | 25,626 | 32 |
| TLS, backups under faults, and restores into a new cluster | 1 | 46,318 | 50 |
| The same, sharded and with power loss | 2 | 32,816 | 56 |
| A rolling upgrade from 6908806 | 1 | 30,378 | 45 |
| The same, sharded and with TLS; the second run ended before the last node's upgrade | 2 | 83,138 | 54 |
| Many damaged records of rows that the peers overwrite, unsharded and sharded | 2 | 62,671 | 73 |
| Mass deletes and slot reuse under searches at 33, 64 and 256 dimensions, aimed at 56f9cb32; unsharded and sharded | 2 | 31,361 | 89 |
| All runs of the harness | 15 | 550,256 | 580 |
| `tidegate check faults`: all faults at 768 dimensions (seed 10753), sharded (28036), an upgrade (19076) | 3 | 143,743 | 127 |

The three runs of `tidegate check faults` passed. The counts below are those of the harness alone.

## Promises

P1 to P10 are those of [consistency](../../../docs/reference/consistency.md), and include the five of the brief.

| Promise | Check | Count | Result |
|---|---|---|---|
| P1: acknowledged writes survive | Each log node's final dump, and every read, equals the replay | 86,134 writes; 8.4M rows compared | Held |
| P2, P7: no stale hit; a snapshot at W | Each hit's version, attributes and score at W | 288,197 vector queries; 80,249 gets | Held |
| P3: eligibility | The true top k of exact searches; the matching rows of each search with under k hits | 8,077 exact | Held |
| P4 to P6: W ≥ T, and tokens never regress | The watermark and the returned token against the token sent | 350,671 answers | Held |
| P8: own rows | Each own row that beats the last hit is returned | 32,973 rows | Held |
| P9: at most once | Concurrent and late copies give one result | 19,063 repeats | Held |
| P10: timestamp order | Against earlier acknowledgements and watermarks | All commits; 5 clock jumps | Held |
| `strong`, `max_staleness_ms` | W against the times of acknowledgements | All answers | Held |
| A refused write changes nothing; an uncertain one is atomic | Marker rows and the replay | 5,218 refused; 1,405 uncertain | Held |
| Conditions, updates, deletes by filter, `deleted_count` | The replay; a refusal must fit some state during the request | 15,868; 11,013; 2,557 | Held |
| Counts and filters are exact | The replay | 47,644 counts | Held; the [wrong count](../../bugs/count-off-by-one.md) did not recur |
| A scan returns each lasting row once | All pages of a scan | 803 scans | Held |
| Text matches are exact | Versions, terms, the number of hits, and no omission above the last score | 19,134 text; 7,888 hybrid | Held |
| A grouped search returns k distinct groups | Versions, scores and the number of groups | 4,658 | Held |
| Recall of 0.95 | Every eighth search, by k and filter | The lowest mean was 0.996 | Held, on easy data |
| A majority serves, and nodes recover unaided | Probes within 25 s; readiness within 90 s | 281 probes; 199 recoveries, the longest in 49 s | Held |
| A purge erases deleted rows | A search of the files for their attributes | 106 directories | Held |
| A backup is a snapshot of all acknowledged writes | Three replicas after each restore of a chain, whose leader was killed meanwhile | 12 restores; 989,724 rows | Held |
| A lost cluster's token gets `INVALID_TOKEN` | One request after the new cluster's start | 4 | Held |
| Data and tokens outlast an upgrade | All of the above, with text search once version 4 is reached | 14 node upgrades | Held |
| A node restarts itself at a record that it cannot repair | All of the above | 13 restarts | Held, except as below |
| Error codes, statuses and `retry_after_ms` | Every response | 550,256 | Held |
| Timeouts | The duration, with a tolerance of 4 s | 550,256 | 12 exceeded it |

## Reports of the harness

- **Nine slow requests**, of up to 9 s where inspected, came in two sharded runs while the load average was near 270. A repeat of each on less busy cores had none. CPU starvation is likely, but not proven.
- **Three slow reads** in the cgroup took 5.3 to 6.3 s, and were right. They had no `timeout_ms`, so the API lets them run.
- **A node exited with status 1 after SIGTERM**, because a reader was waiting for a damaged record. That is by design, and its next start recovered.

Two of 52 backups also failed with a refused connection during the faults, and said so.

## Finds

| Find | Cause | State |
|---|---|---|
| In 2 of 84 starts with one damaged record, a node set all its files aside, although its peers had the row | Until the first view of the members, the repair took the node for a sole member | Fixed in 88b1b173, before this build: 0 of 180 starts |
| If its binary was replaced while it ran, a node that must restart itself exits with status 1. A manual start recovers. | `current_exe` names the deleted file. `/proc/self/exe` would work on Linux. | 2 of 2 runs, and none without the replacement. Fixed that way after this check. |
| In a cgroup of 400 MiB, an emptied node was killed for lack of memory as it installed a transfer of 118,000 rows of 768 dimensions. Its next start recovered. | Not examined. Its peers needed up to 92% of the same limit. | Seen once, in a trial of an earlier build; not at 600 MiB |

## Not covered

- The brief's size, rates and latency: the runs had at most five replicas, on one machine, and some hundreds of requests a second.
- A sharded cluster in a memory cgroup, and physical disks: the volumes were loop devices in memory.
- The values of BM25 and hybrid scores, P8 under ties, lists of tokens, and groups of several rows.
- Aliases, scoped and revoked keys, certificate changes, import, export, S3, `backup --resume`, a restore into a sharded cluster, and the TypeScript client.
- Upgrades from 0.1.0 and 0.2.0, and a return to 0.3.0.

## After the last three fixes

The same harness ran again on 4bd37790, for 100 s each. Old and empty disks, power loss, TLS with restores, and the upgrade passed, with 116,730 requests in all.
The sharded run was stopped after 230 s, and its record was not checked. Its `shards remove-node --wait` had then run for about 135 s, while the cluster kept building new layouts. The cause was not examined.
