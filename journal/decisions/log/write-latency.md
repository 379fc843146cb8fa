# Write latency and throughput

## Problem

At the full load on twelve machines the write p99 was 68 ms against a target of 50. An unloaded write
took 6.8 ms at p99, against 5 for a save and a search together. The log had committed 322,000 writes/s
against 500,000, and bulk load had reached 173,000 rows/s against 300,000.

"Quiet" figures below alternate commit 75021e1 with 241d179 on an otherwise idle 32-core VM, three runs
each. The output of the first new run was lost, except for its last line.

## Where a loaded write spends its time

`TIDEGATE_LOG=write_timing=trace` prints each stage of each entry. Below is the leader of twelve 4-core
VMs at 150,000 searches/s and 30,000 writes/s, in ms, as p50 / p99 of one short run each. The machines
were saturated in all four runs, and shed 2% to 10% of the requests.

| Interval, applied on | Entries/s | Oldest write's wait for its batch | Follower's answer | Own fsync | Apply | Proposal to result | Client |
|---|---|---|---|---|---|---|---|
| 10 ms, apply thread | 85 | 10.9 / 23 | 12.0 / 37 | 1.2 / 8.9 | 0.8 / 8.4 | 18.2 / 49 | 46 / 202 |
| 5 ms, log thread | 142 | 6.1 / 15 | 10.7 / 35 | 1.0 / 8.1 | 0.5 / 5.5 | 15.4 / 40 | 37 / 91 |
| The same, 0.3 ms time slices | 139 | 6.1 / 17 | 11.1 / 41 | 1.1 / 6.1 | 0.6 / 7.3 | 15.1 / 44 | 40 / 109 |
| 3 ms, log thread, 0.3 ms time slices | 187 | 4.2 / 14 | 9.0 / 27 | 0.9 / 5.9 | 0.5 / 6.4 | 13.2 / 38 | 35 / 114 |

The roofline for a follower's answer is 2 ms of round trip, 1 to 2 of wire time and 1 of fsync. The
rest is waiting for a core: the leader's threads waited 2 to 3 times as long as they ran, and so must
the overlay network. Half of the client's median is outside the log, in its linger, the network and the
leader's I/O threads, which also search. So the log alone cannot meet the target on a saturated leader.

| Option | Result |
|---|---|
| An interval of 4 ms, and small entries applied on the log's thread | Kept. Quiet, 3 replicas at 30,000 writes/s: p50 from 15.0–15.3 to 7.2–7.3 ms, p99 from 23.7–24.2 to 11.9–12.0. CPU for each write and replica from 4.4–5.5 to 5.6–7.0 µs, about 0.05 core. The two were not timed apart. |
| Short time slices (`sched_setattr`), so that the log's threads preempt searches | The wrong guess: no gain in the table. Removed. |
| Relaying from 128 KiB instead of 256 | A relayed answer took 22 ms against 11. Not kept. |
| Writing zeros ahead of small frames | Kept. Quiet, one write at a time: p50 from 1.1–1.3 to 0.84–0.93 ms. |
| `O_DIRECT` with `O_DSYNC` | 0.81–0.98 ms against 0.91–0.98 in a loop over zeros. Not built. |

## Unloaded

The 6.8 ms did not recur. `save_and_search` measures the pair directly, on 3M rows: the old commit
already had a p99 of 2.9 to 3.1 ms on the quiet machine, and the new one 3.4 and 4.3 (medians 2.0–2.1 and
2.2–2.3). So the changes above gained nothing here, and may have cost 0.2 ms; other commits lie between the two.
On a machine busy with builds, the same pair took 3.6 to 14 ms at p99, following the host's fsync and
wake-up times. A first version of the program saved uniformly random vectors, and its search took 4 ms
instead of 0.5.

## Throughput of the log

The old benchmark was its own limit. It kept 65,000 writes in flight, the log shed most of them, and the
generator spent its time making them again, while apply was half idle and the disk three quarters. With
16,000 in flight the old commit gives 453,000 to 683,000 writes/s on the quiet machine, and the new one
704,000 and 708,000. Three later alternating runs gave 681,000 to 695,000 for the old commit and 670,000 to 697,000
for ba558a1, so none of that is a gain of the code. Apply is now the
limit: 1.25 µs a write on one thread allows 800,000. Up to four purged segments are now reused instead of one,
because allocating page cache was a third of the writer thread's profile.

## Bulk load

One replica on 8 busy cores used 22 µs of CPU a row: 16 in the index's pool, 2 in its serial steps, 2 in
decoding and validation, and 1.3 in the log with apply. The index's backlog never emptied. With 9 cores
for each replica, the roofline is 2 + 16 / 9 = 3.8 µs, or 265,000 rows/s.

| Attempt, 3 replicas on the quiet machine | Rows/s |
|---|---|
| Before | 116,000 to 184,000 |
| The log's changes above | 110,000 and 172,000 |
| 10 threads a replica instead of 32 | 224,000 and 234,000 |

`cluster up` now divides the cores that way. [bulk-load.md](../indexes/bulk-load.md) continues with the index, and
reaches the target.

## Twelve replicas

All in one process on the quiet machine, with TLS, log files in memory and no indexes:

| Offered | Committed | p99, ms | Leader's bytes a write | Busiest log thread, µs a write |
|---|---|---|---|---|
| 30,000/s × 768, relayed | 29,500–29,800 | 49–65 | 10,700–11,000 | 27–28 |
| 30,000/s × 768, direct | 21,300–23,300 | 306–316 | 24,900–27,300 of each offered write | 33 |
| 300,000/s × 64, relayed | 295,000–298,000 | 40–93 | 1,100–1,150 | 2.8–2.9 |

Neither rate has passed on separate machines. One TCP connection between two of those VMs carries 42 to
52 MiB/s, and 768 dimensions need 70 on every link that carries the whole log. Fewer copies from the
leader do not change that.

| Option | Result |
|---|---|
| Judge a relay against its followers, not against the leader, and replace a failed relay by the next one | Kept. Before, any overload made the leader send 11 copies. Not timed by itself. |
| Fewer than three copies | Rejected on paper. With three, any two zones form a quorum, so no slow follower delays a commit. |
| Rotate the relay with each entry, which divides each link's load by 3 or 4 | Not built. A relay serves an entry only after it has appended the previous one, so the transfers would run one at a time. It first needs a buffer of entries that arrived out of order. |

## The cost of a write on the leader's I/O threads

300,000 writes/s offered to the twelve VMs committed 46,000. The load machines and the leader were both
saturated, and the log's threads had only 0.44 of the leader's cores. The top of the profile was
allocating and moving each request's 4.4 KB future, which a waiting write keeps until it has left the
cache. A write on the multiplexed stream is now validated first, and waits in a small future.
On one replica at 40,000 writes/s, in three alternating runs on reserved cores of a busy machine, the I/O
threads went from 10.3–11.3 to 7.9–8.5 µs a write. Other commits lie between the two builds. That
is still 2.4 cores at 300,000 writes/s. Not tried: copying commands into one shared buffer, which would
save the allocations that one thread makes and another frees.
