# Deleted counts, and staging costly writes

## Problem

One thread applies the log, and one command could hold it without bound. A `delete_filter` with 500
alternatives stopped every replica for 9 to 12 s. 64 updates of 10,000 long vectors, 26 MiB of requests,
took 4.6 GB, because admission counted request bytes. Besides, a write did not say what it had deleted, `{}`
deleted every row, and an update restored a row that its own write deleted.

## Deletes

- `deletes` with `delete_filter` stays their union, as documented. The intersection is `delete_if`. Its first
  form was a filter that restricted `deletes`. A 0.1.0 node ignores an unknown gRPC field, and would have deleted
  all of those ids, so `delete_if` carries its own.
- An update of a row that the filter deletes is refused. That follows from two documented rules: the filter
  applies first, and an update needs a live row. Dropping the update would hide a mistake.
- The count is stored with the `request_id`. With the whole timestamp, an entry grows from 16 to 24 bytes.

## Options for bounding an entry

Only the last was built, so the others have no measurements.

| Option | Why not |
|---|---|
| One apply thread for each collection | Needs a watermark, a checkpoint position and deduplication for each collection. |
| Evaluate the filter at a pinned timestamp, and log the ids | Millions of ids in the log. Rows that changed since need a rule that is deterministic and bounded, so a busy collection can refuse the commit forever. It does nothing for upserts. |
| Each replica evaluates in the background, and a later entry commits | A replica that is 20% slower on a 10 s scan stalls for 2 s at the commit. |
| Log entries that each grant a budget of work | Chosen. |

The parts of a write are replicated state, in the metadata, which checkpoints already hold. What the steps
compute is a local cache, which the commit validates against each row's commit timestamp and completes. The
commit therefore means what the whole write would mean at its timestamp; atomicity and deduplication need no
new argument. A seeded test compares the two through conflicting writes, drops, aborts and restarts. Costs are
computed and not timed, so followers finish with the leader, and a replay takes the same short steps.

The price: a `delete_filter` takes at least three log round trips instead of one, and a scan uses one core.

Admission is a fixed window of cost for each node. `Operation::estimate_cost` needs no stored state, so a rule
at the leader can use it. Two other paths let one collection stall all. The throttle for lagging indexes refused
every write; it now spares collections that this replica sees are not the cause, except over shards. The apply
thread slept when long vectors outran the checkpoints; costly writes now wait for those before the log.

## Measurements

`benchmarks/faults/heavy_writes.py --replicas 1 --rows 200000 --search-rate 6250 --write-rate 15000 --duration 8`:
half a replica share on 4 cores, while 32 clients write to another collection. One run each, on a machine whose
other work kept the load near 30 on 32 cores, so small differences mean nothing.

| Case | Search p99, ms | Write p99, ms | Failed | Added MiB | 0.1.0, the same four |
|---|---|---|---|---|---|
| No heavy write | 30 | 31 | 0 | 8 | 24, 28, 0, 7 |
| Filter of 500 alternatives | 84 | 66 | 0 | 22 | |
| Filter of 3.4 MB | 999 | 283 | 8.4% | 429 | |
| Delete 2M rows | 12 | 62 | 0 | 117 | 293, 451, 0, 61 |
| Update 10,000 × 3,072 | 41 | 40 | 0 | 448 | 1,016, 4,145, 67%, 2,760 |
| Upsert 10,000 × 768 | 487 | 126 | 0.8% | 765 | 975, 281, 18%, 809 |
| Drop 2M rows | 19 | 22 | 0 | | |

A second run of 4 s gave 182 and 65 ms for the long filter and 918 and 108 ms for the upserts, with no failure.
At a load of 100 the case without heavy writes had a p99 of 94 to 446 ms, and up to 62% of the requests failed
beside heavy ones. The 32 updates take 29 s instead of 4 s, since they wait for the index and the disk, and the
delete of 2M rows 2.3 s instead of 0.6 s.

By the apply thread's CPU clock, the median of the entries over 2 ms was 2 to 5 ms in each staged case. That
clock also showed 99 ms for freeing a dropped table of 10,000 long vectors, which was under the slot count from
which tables were freed on their own thread. That count is now 256.

## What remains

- Large bodies missed the goal of 50 ms in these runs, until [their threads changed](read-isolation.md#low-priority-is-not-enough).
- The commit of a delete is linear in its rows: 42 to 96 ms for 2M. A constant time needs readers to resolve
  expiries through the table, on the path of every search.
- Single entries of a plain bulk load took up to 38 ms, presumably where the table grows.
- A large upsert that overwrites the rows of a prepared update makes that commit copy them again.
