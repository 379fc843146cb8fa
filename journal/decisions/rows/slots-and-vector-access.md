# Slots have a type, and vectors are scored and read in batches

## Problem

`get_vector` returned a `&[f32]` that lived as long as the snapshot. That excludes float16 rows and vectors that are read into a
buffer. The index crate also scheduled the store's prefetches. A slot was a `u32`, like the number of a list or a shard.

## Decision

`Slot` wraps a `u32` at every interface. The table's memory, the graph's edges and the partitioned lists keep numbers, because they pack
them with flags, or use one array for slots and lists. The type showed that the set of live lists was a `SlotSet`, so the bitmap is generic.

| Interface | Result |
|---|---|
| Copy vectors into the caller's buffer | Not built: resident float32 rows would pay for a copy |
| A callback for each vector | Only in `VectorSource`, which is a trait object. A filtered search must stop between rows. |
| Iterators of distances or of `Cow<[f32]>`, over a slice of slots | Chosen. The store sees the whole batch first, and can score without converting. |

Another element type belongs in `StoredVector`, and reads from a disk in `load_ahead`. Both block. A search that releases its thread
during a read needs more than this interface.

## Cost

Three alternating runs on four cores of a busy machine, at 64 dimensions. The later `store_bench` also has the
[deduplication window's lock](repeated-requests.md). The noise exceeds the differences.

| | Before | After |
|---|---|---|
| `engine_bench`, 200,000 rows, k = 10, µs | 136, 160, 120 | 167, 100, 120 |
| The same, k = 1,000, ms | 13.2, 26.5, 14.6 | 16.7, 14.3, 18.7 |
| `store_bench`, a single-row write, ns | 1,243, 1,242, 1,136 | 1,161, 1,089, 1,173 |

A profile did show a cost: `score_slot` was not inlined. For each sample in the distance kernel, the code around it had 0.39 before,
0.45 after, and 0.36 once inlining was forced, in one run each.
