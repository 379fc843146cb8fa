# A load that waits for the disk doubles the memory of the vector index

Status: open

**Symptom.** One replica on 7 cores, in a memory cgroup of 2,600 MiB, loaded text-like float16 rows of 768 dimensions with 1 KB of text. The disk limited it to about 10,000 rows/s.
`tidegate_index_memory_bytes` of the vector index rose in steps of 100 to 370 MB, to 500 to 950 bytes a row, where about 280 are expected. A run raised the memory alarm at 2M rows.

| Build | Index MB at 0.5M rows | At 1.1M to 1.2M | At 1.5M | At 2M |
|---|--:|--:|--:|--:|
| 1a1cddd1 | 475 | 701 | 988 | 1,007 |
| With [batches for the calibrator](../decisions/rows/cold-search-cost.md) | 261 | 551 to 744 | 971 | Not reached |

Each is one run on an overloaded machine, before the index kept its entries in a learned subspace.

**Suspected cause,** not confirmed. A step of the calibrator keeps its view while it waits for thousands of disk reads. Training by areas cannot reuse the blocks that it frees meanwhile,
and the index never returns them. Ending such a step early, or delaying an area while freed blocks wait, would test that.

No test shows it, because it needs a slow disk.

A sweep now [frees the blocks that long searches have pinned](../decisions/indexes/projected-codes.md). That load has not been repeated with it.
