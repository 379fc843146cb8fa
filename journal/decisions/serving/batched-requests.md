# A frame as the unit of work

## Problem

Each request of a frame was decoded into owned messages and became a boxed future. A search made about 35 allocations and
pinned its own view. A write took its own queue lock and completion. Shard subqueries had a second implementation.

## Design

- A frame is split into slices of its own buffer. Up to 16 searches are one job, and the single-row writes are one submission to the log.
- A thread runs its queued jobs as one batch of up to 2 ms, with one view for each collection. HTTP reads and shard subqueries
  join it through the same function, `try_read`. A view serves only reads that arrived before it was opened, in the same epoch.
- Each search still has its own token checked. One that must wait, be forwarded or leave the thread continues as a future.
- A response is encoded from hits that borrow from the view.

| Option | Verdict |
|---|---|
| Borrowed request types with a handwritten decoder | Rejected on paper. It repeats the schema, and the vector needs one copy anyway, for alignment. |
| Decoding into the previous request's buffers | Kept. A test compares it with the generated decoder on every truncation and one-byte change. |
| Sending an unsharded search through the coordinator, as a layout of one shard | Not built. It would add a future, a query copy and a merge to each search. The two paths meet at `try_read`. |
| Encoding a command directly into the log's batch | Not built. A refused write is retried alone and needs its own bytes. |
| Lock-free pins | Not needed: pinning was 0.4% of the samples before, and now happens once in a batch. `pin_model.rs` checks the pins under loom. |

## Results

A further search in a frame makes 4 allocations, none of them in the serving layer; a test bounds that on a small collection.

Commit 5833511 by itself, at 12,500 searches/s and 30,000 writes/s for each replica, in alternating runs:

| Setting | Before | After |
|---|---|---|
| One replica, 300,000 rows, shared machine: cores of the I/O threads | 1.03, 1.02 | 0.72, 0.88 |
| The same: cores of the process | 1.55, 1.51 | 1.29, 1.36 |
| Three replicas, 3,000,000 rows, dedicated machine: cores for each | 2.33, 2.34, 2.22 | 2.10, 2.63, 2.35 |
| The same: recall | 0.962, 0.962, 0.961 | 0.961, 0.969, 0.964 |

In the first two rows, "before" is 535f0f2, so they also include the log's new admission. **The full-size runs show no gain.** We
expected 0.2 core. Their cost rises with the recall at which calibration happened to settle within 20 s, and that spread exceeds the effect.

Afterwards no function of the serving layer has more than 0.5% of the samples. The scan and the cache misses on candidate rows dominate.

ae43746, which also has the trained index, against release 0.1.0, alternating on a busy machine with 200,000 rows:

| | ae43746 | 0.1.0 |
|---|---|---|
| Median of a lone search on a stream, ms | 0.63, 0.72, 0.76 | 0.94, 0.74, 0.72 |
| The same over HTTP | 1.46, 0.80, 0.66 | 1.07, 0.68, 0.61 |
| Two shards at 10,000 searches/s: p99, ms | 23, 38, 96, 71; 251 in an earlier run | 381, 101, 52, 46 |
| Two shards at 50,000: on time | 30,400 | 22,400 |

The lone HTTP search was not slower: those runs were seconds apart, and the machine's speed changes faster. With both builds running on the same
cores and one client sending each search to both, medians in µs of 600 searches near stored rows were:

| | 61010e2 | 0.1.0 |
|---|---|---|
| Back to back | 353, 362, 308 | 365, 358, 307 |
| 3 ms apart | 882, 705, 781 | 859, 687, 795 |
| Gaussian query vectors, back to back; 3 ms apart | 448; 979 | 406; 987 |

## Why batching gained little

The serving layer is a small part of a replica share. Shares of all samples of three replicas with 3,000,000 rows, at 61010e2 and 1.56 cores each:

| Work | Share |
|---|---|
| Searches, inside the index and the store | 50% |
| Indexer, calibration, compaction and index files | 18% |
| Log and checkpoints | 17% |
| For each frame: kernel 4.3%; HTTP/2, tokio and futures 2.6% | 7% |
| For each request: gate, executor and metrics 2.7%; protobuf 1.9%; copies 1.5%; allocator 0.8%; tokens 0.7%; validation 0.4% | 8% |

A follower makes about 1,050 reads, 1,170 writes and 740 `epoll_wait` calls a second on its I/O threads, and under 20 futex calls. So a frame
has about 16 searches and costs one read and one write, which is the minimum. A request costs under 4 µs outside the index.
The roofline of this layer is the kernel's 4.3% and about 2% for copies and tokens; reaching it would save 0.13 core. Equal runs on a
shared machine differ by more: the next one took 1.30 cores.

Decoding without the one copy of a vector would save a part of the 1.5%, most of which is the cache misses on attributes, and was not built.
Hits and short fields now bypass prost's varint calls, which were 0.7%. That is below what a run can resolve.

## The allocator's thread cache

b3ec3d8 added the cache because mimalloc's free lists missed the CPU's caches on every allocation of a request, which took 6% of
a replica's CPU. We expected that it would no longer pay. Three alternating pairs with the trained index, on 1,000,000, 500,000 and 500,000 rows:

| | Cores | Allocator's share of the samples |
|---|---|---|
| With the cache | 1.15, 1.10, 1.03 | 2.3%, 2.0% |
| mimalloc alone | 1.23, 1.23, 1.13 | 3.6%, 3.7% |

The profile explains only part of that difference, but every pair favors the cache, so it stays.

On a dedicated machine, alternating, a share took 1.68, 1.65 and 1.54 cores at 6233a16, against 2.30, 2.27 and 2.19 for release 0.1.0. That is 0.73,
and the target of 0.6 needs 0.3 core less, over twice this layer's headroom.
