# Record files

## Problem

One machine must hold 200M rows of 768 dimensions with 1 KB of text each. In 0.3.0 a start read every vector, the text took 1,200 bytes
of memory a row, each checkpoint visited every slot, and a vector spanned 1.75 pages. Log, checkpoints, purges and index saves wrote 3.3 bytes for each byte.

## Where records live

A simulation overwrote 200,000 rows uniformly, with a purge after 12% of them, as 22,500 upserts/s do to 200M rows in 18 minutes.
The pages that erasing one packed or padded row dirties (1 to 3) were assumed. The figures are bytes written by checkpoints + purges
for each byte, and bytes a row on disk.

| Row | Packed segments, compacted at 1.7 (0.3.0) | The same, padded to pages | Cells reused in place (chosen) |
|---|---|---|---|
| float32 | 1.44 + 2.80; 5,350 | 1.91 + 1.91; 7,090 | 1.30 + 0.03; 4,110 |
| float32 with text | 1.44 + 2.88; 7,090 | 1.80 + 2.11; 8,840 | 1.47 + 0.48; 5,820 |
| float16 | 1.44 + 4.72; 2,740 | 1.90 + 3.73; 3,600 | 2.54 + 0.05; 2,050 |
| float16 with text | 1.44 + 3.96; 4,470 | 2.25 + 1.52; 6,960 | 1.56 + 0.03; 4,110 |
| Pages read for a float32 vector | 1.75 | 1 | 1 |

The purge decides it. In a small store most dead rows are compacted away before it comes, which is why 0.3.0 measured only 0.89.
In a large one they are not, whereas a reused cell is erased for free.

Appending and punching holes would have kept the files immutable. On ext4, punching 10,000 scattered pages took 96 µs of CPU and
1 ms each, against 11 and 84 µs for overwriting them.

| Question | Choice | Instead of |
|---|---|---|
| Allocation | A page has 1 to 12 equal cells | Runs of 128-byte granules. After a restart nothing tells a page's unused end from a hole with deleted data, so the first purge would rewrite every page. |
| Reuse of a shared page | Once half of it is free | At once, which writes 4 KiB for each short text |
| Returning space | Move the last records down, and truncate | Holes, which free no shared page |
| A float32 vector whose attributes exceed 1,024 bytes | Two records | One record across two pages. Either way it dirties two, but this one keeps the vector in one. |
| Who knows an extent | The checkpoint thread, 5 bytes a record | The slot, which is cleared before the checkpoint runs, on a thread that races with it |

## What a start reads

The segments stay, without the long fields. An image by slot ranges with a journal would keep slots stable, but a purge would rewrite
every range for ten deletes a second. With segments, files of short vectors do not change at all, and the writer of the legacy format,
which a mixed cluster needs, is the same code.

A checkpoint now gets the changed slots from the tables, and finds their rows through 6 bytes a slot. Above 4M rows it writes only the
changed live bits, where the manifest would have 30 MB. Threads fill the id index with compare-and-swap instead of under one lock.

## Long attributes

Memory keeps the JSON with each string of over 256 bytes replaced by a 32-bit hash. The record has the whole object, which repeats the
short attributes but needs no splicing. Moving whole top-level members was simpler, but would take lists of tags and nested metadata
out of memory. The attribute index is built from the hashes, so it reads no record and equality on a long URL stays indexed.
A range over long strings tests all of them.

## Results

`store_bench`, before and after, on a machine with a load average of 60. Bytes are reliable, and times only where they differ by far.
One run each, unless a cell has several figures. The changes were not timed apart.

| Run | Figure | Before | After |
|---|---|---|---|
| 500,000 × 768, 2M writes | Bytes a start reads a row, with request ids | 5,363 | 187 |
| | Bytes a row on disk; written for each command byte, without a purge | 5,363; 1.16 | 4,469; 1.23 |
| The same with 1,000 bytes of text | Bytes a start reads a row | 7,118 | 217 |
| | On disk; written | 7,118; 1.15 | 6,230; 1.26 |
| | Anonymous bytes a row that the text adds | 1,211 | 46 |
| 300,000 × 768 with text | CPU seconds | 19.3, 20.1 | 26.1, 26.5 |
| | Longest batch, ms | 103, 86 | 13, 11 |
| 30M × 16 | Restart, s | 18.5 | 2.8 |
| | Purge after 3.6M writes, s | 73 | 20 |
| 3M × 64, one purge | CPU seconds | 52, 52, 53 | 37, 40, 38 |
| | A write on the apply thread, ns | 1,605, 1,977, 2,137 | 1,750, 2,214, 2,211 |
| | Anonymous bytes a row after the load | 424, 428, 425 | 432, 430, 434 |

Long rows cost about 7 µs more CPU each, which is 0.15 cores at 22,500 upserts/s. Scattered writes take 8 to 9 µs a page in the
kernel, and the profile is otherwise flat. This disk took 80,000 such pages a second, whether synchronized every 1 or every 16 MiB.

The purge became faster because it patches a block in memory, instead of making four system calls for each range.
It still rewrites every page of the segments once a tenth of the rows has died, so rows and indexes are now purged every second time, which
meets the same deadline. For 200M rows, arithmetic then gives these bytes written for each byte, before index saves:

| Row | Log | Records | Segments and their purge | Total |
|---|---|---|---|---|
| float32 | 1 | 1.31 | 0.25 | 2.6 |
| float16 with text | 1 | 1.58 | 0.37 | 3.0 |
| float32 with text | 1 | 1.86 | 0.23 | 3.1 |
| float16 | 1 | 2.57 | 0.48 | 4.1 |

A server with 500,000 × 768 rows, 17,000 overwrites/s and a retention of 12 s wrote 3.15 bytes for each byte, where 0.3.0 wrote 3.39
(one run each, in `write` calls): log 1.01, checkpoints 1.42, purges and index saves 0.72. The kernel counts whole cached units of
64 KiB as dirtied, which gives 10.8 and 10.1; the device's own count was not measured.

So the target of 2.6 with index saves is missed. What remains is the 4 KiB page around each record. Compressing attributes into
the vector's page would bring float32 with text to about 2.2, at the price of decompressing each hit. It was not built.

## A wrong guess

The checkpoint thread first took the table's lock for each redirected row. It runs at a low priority, so the apply thread waited
whenever it was preempted: the p99 of a batch rose from under 1 ms to 3 ms. It now takes that lock once for 1,024 rows.

## A purge that missed records

A history check found 11 overwritten rows in a record file after a successful purge. A checkpoint takes a dead record's lifetime from its slot, which may
have held a later version by then, and bounds that of a dropped collection by the last expiry. Either can follow the purge's timestamp, so the purge did not wait for the
release of such a record. It now waits for all records that its checkpoint has retired. Storing each record's own expiry would cost the apply thread a write for each row.
