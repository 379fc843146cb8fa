# Promises that 0.4.0 adds

A model that did not write the code listed these from the changelog, the README, the manual and the clients' READMEs of release candidate 0.4.0.
The promises of 0.3.0 are not repeated. This list records what the documents state, not what has been tested.

## Consistency and tokens

| # | Promise | Page |
|--:|---|---|
| 1 | A session's newest row is returned when it ties the k-th hit too, up to k such rows. Within one write, the order of `upserts` decides which 16 rows the token names. | docs/reference/consistency.md |
| 2 | `token` takes a list of up to 8, which the node merges. One cookie for each token loses no write when requests overlap. | docs/reference/consistency.md, docs/reference/clients.md |
| 3 | A write without a `request_id` that a pause, partition or election delayed gets `UNAVAILABLE` if one of its rows changed over 200 ms into the delay. | docs/reference/consistency.md |
| 4 | After `proceed-without`, the token of a lost write gets `INVALID_TOKEN`. Only the window of `request_id` depends on clocks. | docs/internals/rejoin.md, docs/guides/deployment.md |
| 5 | If the header `tidegate-cluster-id` is set, any other cluster answers `UNAVAILABLE`. | docs/reference/api.md |

## Collections, writes and filters

| # | Promise | Page |
|--:|---|---|
| 6 | An alias stands for its collection as of a read's watermark or a write's commit, and moves atomically. | docs/reference/api.md |
| 7 | Setting an alias and deleting a collection take the collection's own name. A deletion removes its aliases, and a restore that replaces it keeps them. | docs/reference/api.md |
| 8 | A condition can name a row of another collection. | docs/reference/api.md |
| 9 | The documented model switch loses no edit and revives no deleted note. Its backfill can be interrupted and repeated. | docs/guides/model-switch.md |
| 10 | `float16` halves the stored vectors. It rounds rows but not queries, and `get` and scores use the rounded values. | docs/reference/api.md |
| 11 | A delete refuses a filter that is `null` or that every possible row matches. | docs/reference/api.md |
| 12 | A dotted name tests a nested path, also through arrays, in reads and deletes alike. A top-level name with that spelling takes precedence. | docs/reference/api.md |
| 13 | `include_attributes` takes names and nested paths, in searches, `get` and `scan`. | docs/reference/api.md |
| 14 | `group_by` finds the `k` values with the best rows, and returns the best `group_size` matching rows of each, at one watermark. A row without a value is its own group. | docs/reference/api.md, docs/internals/indexes.md |

## Text search

| # | Promise | Page |
|--:|---|---|
| 15 | Text searches keep P1 to P10, also on shards. | docs/guides/text-search.md |
| 16 | `$match` passes a string with all terms, works in every filter, and refuses an operand without a term. The text index never changes its result. | docs/guides/text-search.md |
| 17 | `text` returns exactly the rows with a query term, ranked by BM25 (k1 = 1.2, b = 0.75). A hybrid score is the weighted sum of both scaled scores. | docs/guides/text-search.md |
| 18 | Rows and queries are split into terms by the same tabulated rules. | docs/guides/text-search.md |
| 19 | `PATCH` replaces `text_attributes`, and a repeated `PUT` never changes them. While the index is built, only text searches wait. | docs/guides/text-search.md |

## API keys and security

| # | Promise | Page |
|--:|---|---|
| 20 | A created key works on every node at once, and revokes an earlier key of its name. A revoked key fails everywhere within 5 s. | docs/guides/security.md |
| 21 | The cluster stores only hashes of keys, and backups omit them. Only a repeat with the same `request_id` returns a key again. | docs/guides/security.md, docs/reference/api.md |
| 22 | A key with `collections` sees and uses only those collections or aliases. It creates and deletes them only with the write role and no scope. | docs/guides/security.md |
| 23 | To a key with a `scope`, other rows do not exist, even in BM25's statistics, and the status shows no sizes. | docs/guides/security.md |
| 24 | A scoped write must give rows exactly the scope's values. One that names a stored row outside the scope is refused, and `delete_filter` stays within it. | docs/guides/security.md |
| 25 | `PERMISSION_DENIED` with a `watermark` holds for every copy of the write. | docs/reference/api.md |
| 26 | A restricted key cannot restore, or read `/metrics` or the shard map. | docs/guides/security.md |
| 27 | A node rereads its certificate and the `seeds` of its configuration file every second, and keeps the present ones if the new ones are invalid. | docs/guides/security.md, docs/guides/deployment.md, docs/guides/monitoring.md |
| 28 | Nodes log each administrative request with the name of its key. | docs/guides/security.md |

## Clients

| # | Promise | Page |
|--:|---|---|
| 29 | The TypeScript client keeps the token, routes, and retries with one `request_id`, in Node 20.3, edge runtimes and web pages. | docs/reference/clients.md |
| 30 | It keeps large integers as `bigint`, and refuses NaN, infinities, `Map`, `Set`, `undefined` in a filter and `{}` in a delete. | docs/reference/clients.md |
| 31 | Its error codes mean what Python's do. An aborted write that may still apply gives `OUTCOME_UNKNOWN`. | docs/reference/clients.md |
| 32 | Every LangChain method takes `session=`, and unknown arguments raise `TypeError`. The arguments of `as_retriever` apply to its searches. `search_mode` selects vector, hybrid or text. | docs/reference/clients.md, CHANGELOG.md |
| 33 | The Rust and Python clients send a search to the shard nearest its query. No client repeats a slow transfer that will end in time. | docs/reference/clients.md |
| 34 | Clients of 0.3 keep working. | CHANGELOG.md |

## Backup, restore and import

| # | Promise | Page |
|--:|---|---|
| 35 | A full backup and its increments restore the last one's snapshot, with settings and aliases. A missing or damaged increment changes nothing. | docs/guides/import-export.md |
| 36 | A backup continues on another node if its own fails, and `--resume` continues an unfinished one. | docs/guides/import-export.md |
| 37 | Any backup path can be on S3, and needs no local disk. | docs/guides/import-export.md |
| 38 | All four commands work in pipes. `restore` refuses a truncated backup, and `import` fails after a failed export. | docs/guides/import-export.md |

## Storage and recovery

| # | Promise | Page |
|--:|---|---|
| 39 | Attribute strings of over 256 bytes stay on disk. Every block and record has a CRC-32. | docs/internals/storage.md |
| 40 | A read of a damaged record gets `NOT_READY`, and the node fetches the row from a peer. An unreadable block no longer keeps a replica down. | docs/internals/storage.md, CHANGELOG.md |
| 41 | A state transfer downloads only the rows that differ, resumes after a crash or from another peer, and serves no read before it has its source's checksum. | docs/internals/storage.md |
| 42 | While a replica is down, its peers keep more log, up to the least of the rows' size, half of the free disk and 64 GiB. | docs/internals/storage.md |
| 43 | A start loads saved indexes without reading long vectors. Meanwhile `/healthz` answers, and the node forwards reads and writes with a `request_id`. | docs/internals/storage.md, docs/guides/deployment.md |
| 44 | Founders that return to snapshots from before a growth, or are half of the voters and have old disks, lose no acknowledged write. | CHANGELOG.md |
| 45 | A damaged replica neither spreads its rows after an upgrade nor repeats a wrong result. A late duplicate logs no purged row. | CHANGELOG.md |

## Load, indexes and shards

| # | Promise | Page |
|--:|---|---|
| 46 | Bulk work and maintenance each keep a minimum share of the CPU, within a cgroup's quota. | docs/reference/limits.md |
| 47 | Exhausted inodes or disk quota raise the space alarm. | docs/guides/operations.md |
| 48 | A leader with a stalled disk is replaced in about 3 s. Writes commit at round trips of 1 s, and with slow name lookups or a blocked standard error. | docs/guides/operations.md, CHANGELOG.md |
| 49 | Retraining does not double an index's memory or stall a load. Scattered deletes return memory. | CHANGELOG.md |
| 50 | Searches find best hits outside all topics and, on shards, new rows that are hits for many queries. | CHANGELOG.md |
| 51 | `--copies auto` gives busy shards more nodes. A drained index node that restarts takes copies again. | docs/guides/sharding.md, CHANGELOG.md |
| 52 | A search load takes about 40% less CPU than on 0.3.0: 12,500 searches/s and 30,000 writes/s on 2.3 to 2.9 cores. | CHANGELOG.md, README.md |

## Operations

| # | Promise | Page |
|--:|---|---|
| 53 | Nodes upgrade from cluster version 3 one at a time, and can go back until the version is 4. Until then, new features get `FAILED_PRECONDITION`. | docs/guides/operations.md |
| 54 | Data directories, backups and tokens of every release stay valid. | docs/guides/operations.md |
| 55 | `tidegate size` estimates the machines for a load from a sample of rows. | docs/guides/sizing.md |
| 56 | The Kubernetes init Job never founds a second cluster while its claim is kept. | docs/guides/kubernetes.md |
| 57 | Alerts fire for a stalled disk, a slow link and blocked log output. `/metrics` has each collection's rows and requests. | docs/guides/monitoring.md |

## Limits that 0.4.0 added

| # | Limit | Page |
|--:|---|---|
| 58 | The index kind `graph` is withdrawn, and is now a name for `partitioned`. | CHANGELOG.md |
| 59 | Upgrades from 0.1.0 and 0.2.0 need a full stop. Clients of those releases refuse the new tokens, and 0.3.0 cannot restore a new backup. | CHANGELOG.md |
| 60 | A node of 0.3.0 ignores new gRPC fields, so a generated client must not set them during an upgrade. | CHANGELOG.md |
| 61 | Bulk loads and restores take up to 2.5 times as long, writes 3 to 6 ms more, a new shard copy up to 30 s more, and a reboot without a leader 4 s more. | CHANGELOG.md |
| 62 | P1 needs current seeds. A snapshot with old seeds learns of a growth only if a later member reaches it within 4 s. | docs/reference/consistency.md |
| 63 | A token from before cluster version 4 can be accepted although its write is lost. A merge spans four epochs, where it spanned nine. | docs/internals/rejoin.md |
| 64 | Without a `request_id`, a delay in a proxy is not detected, and both copies apply if neither was delayed. | docs/reference/consistency.md |
| 65 | Five former bugs are now "indistinguishable cases": three outages, a repeat from another process, and a stray CSV quote. | docs/reference/limits.md |
| 66 | The guard against a delete that matches every row can overlook that among many alternatives. | docs/reference/api.md |
| 67 | Tenants of a collection share ids, CPU and memory. A scoped text search takes time in proportion to the collection. | docs/guides/security.md |
| 68 | A node without a quorum for 3 to 5 s refuses created keys. A running request may finish after its key is revoked. | docs/guides/security.md |
| 69 | A backup by a limited key is partial and does not say so, so `restore --replace` of it deletes other tenants' rows. | docs/guides/import-export.md |
| 70 | An increment's base must be from this cluster and release, and newer than any `proceed-without`. Only its header is checked. | docs/guides/import-export.md |
| 71 | `import -` cannot detect an input that ends between two rows. | docs/guides/import-export.md |
| 72 | BM25's statistics can include deleted rows. Only log nodes rank by text, and collections over 1M rows were not measured. | docs/guides/text-search.md |
| 73 | A damaged record that no peer has fails its reads, and can restart the process. | docs/internals/storage.md |
| 74 | A delete of millions of rows or a write of tens of megabytes can take the p99 above 50 ms. | docs/reference/limits.md |
| 75 | New size limits: 100 aliases a collection, 10,000 keys, 32 text attributes, 64 `$match` conditions, 16 KiB of query text, and 10,000 grouped hits. | docs/reference/limits.md |
| 76 | The container files and the Grafana dashboard have not run on the real software, and S3 only on SeaweedFS. | docs/guides/kubernetes.md, docs/guides/monitoring.md, docs/guides/import-export.md |
| 77 | Unexplained or unfixed: one filtered count too high, a node killed in a state transfer, an unfinished `remove-node`, and an unpaced purge at 50M rows. | docs/known-issues.md |
