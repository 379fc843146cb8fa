# Generated records, and a load generator for 200M rows

## Problem

200M rows of the text workload take 820 GB of record files, and no test machine has 100 GB free. The largest server had held 6M such rows.
`tidegate bench` could not have checked them either: it kept about 150 bytes a row, or 30 GB, and scored every sample against every row.

## Records

The workload's vectors and texts are functions of a row number and a revision. With the feature `generated-records`, the record files stay sparse,
memory has those two numbers for each page, and a read computes its field again. The field's stored CRC-32 verifies the result.

| Choice | Instead of | Reason |
|---|---|---|
| One scratch file of the size of the largest record file | Offsets modulo a smaller size | A transfer only changes its descriptor. |
| Redirected transfers | Record files that are links to the scratch file | The page cache would soon hold all of it, where a real replica caches 2% of its records. |
| The versions in memory, 8 bytes a row, and set again from the segments at a start | A mapped file of versions | Its 1.6 GB of scattered dirty pages would be written back beside the log. |
| Another format version of `rows/current` | A marker file | Every existing release refuses it, and this build refuses a real directory. |
| A dev-dependency turns the feature on, and a variable activates it | A second build in CI | The feature is in `store`, so nearly every crate would be compiled twice. `cargo build` has no dev-dependencies. |

The production code has about ten conditional statements. Switches are files, so that one server can load without the disk and then be measured with it.

Computing a vector took 7.0 to 7.3 µs, or 4.7 to 5.8 in a batch. Aligned tables, overlapping cache misses and one pass for each butterfly round
made that 5.2 to 6.0 and 3.5 to 3.7, with identical bits. They were not timed one by one.

2M rows, before the bulk build, loaded at 288 CPU µs a row on the server and 19 in the load generator. They left 122 bytes a row in `rows/`, instead of 4,200. Searches had a recall of 0.99, and no promise was violated.

## The load generator

Loaded rows are ranges with one commit timestamp, and only written rows have an entry in a hash table. The schedule still takes 8 bytes a row.
Reading 200M rows back for each further workload would take longer than the workload, so `--state` keeps the ranges and the list of written rows.

**Exact neighbors.** Ten minutes give 69,000 samples, and scoring them against 200M × 768 is 2 × 10^16 operations. Only a row that beats the worst hit matters.
The first principal components and the length of the remainder give an upper bound on the cosine. In NumPy, this fraction of the pairs passed it:

| Values in the bound | 32 | 64 | 96 | 128 | 192 | 256 |
|---|---|---|---|---|---|---|
| Tenth neighbor among 400,000 rows, mean | 61% | 28% | 10% | 3.3% | 0.32% | 0.05% |
| Nearest neighbor among them, like the tenth among 4M, mean | 35% | 8.6% | 1.9% | 0.40% | 0.024% | 0.004% |
| The same, median query | 24% | 1.0% | 0.10% | 0.023% | 0.004% | 0.002% |

The median is far below the mean, so each sample gets its own width, by a trial on 4,096 rows. Scoring a random tenth of the rows would have been cheaper, but only an estimate.

19,942 samples against 1M rows took 124 CPU seconds, or 6.2 ns a pair, on hyperthreads of a busy machine. The matrix kernel has 46% of that and its packing 19%.
A kernel with transposed tiles and a fused comparison took 3.0 ns at 96 values and 4.6 at 192, too little gain for its code. The next step is the int8 matrix product.
Until then, 69,000 samples of 200M rows take an estimated 25 to 45 minutes on 32 cores, so the script takes 125 samples a window at that size.

**Memory.** Without a server, the schedule and the checks of 200M rows and 18M writes peaked at 3.4 GB. 69,000 samples would add 0.45 GB.
