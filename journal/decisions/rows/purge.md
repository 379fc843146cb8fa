# Removing deleted data from the disks

Status: superseded in part by [record-files.md](record-files.md) and [index-images.md](../indexes/index-images.md)

## Problem

A delete only cleared a bit in the next manifest. After deleting 100 of 60,000 rows and writing 1,500 MiB to
another collection, their attributes were still in `rows/`, and a new replica received them. Every mechanism that
removed bytes was driven by size: checkpoints by written bytes, compaction by a space ratio of 1.7, and log
truncation by 512 MiB of retention. An idle node kept everything, including a deleted collection.

## Row files

The figures are arithmetic for 200M rows of 768 dimensions: 640 GB in 9,500 segments of 21,000 rows, with a purge
every 20 minutes and deletes spread evenly. They were not measured at that size.

| Option | Written at 10 deletes/s | At 1,000 deletes/s | Other cost |
|---|---|---|---|
| Rewrite each segment that has a dead row | 380 MB/s: 72% of the segments | 530 MB/s: all of them | 33 to 46 TB a day wears out an SSD in weeks |
| A key for each row, and destroy the key | Small | Small | Each mapped vector is decrypted in every search; a new format; the keys need erasing in place anyway |
| Punch holes | Small | Small | A 3 KiB vector covers no whole page; breaks the checksums |
| Overwrite the row in place (chosen) | 0.11 MB/s | 11 MB/s | Files are no longer immutable |

A vector touches 1.75 pages of 4 KiB on average and its record one more, so a row costs 11 KiB, 3.5 times its size.
At 30,000 overwrites/s, 18% of the rows die between two purges and share the pages of their records, so erasing
writes about 200 MB/s, as much again as the log and the checkpoints. A longer retention leaves more of it to compaction.
File systems that write back larger units write more, but never more than the segment.

Immutability had provided three things, each of which needed a replacement:

- **Checksums.** Frames are chained by CRC-32, and manifests on several replicas hold the last value. CRC-32 is linear,
  so four bytes of an erased timestamp can cancel all changes to a block. No checksum changes, and neither does the
  format. One correction for each range would have been simpler, but it is a checksum of that range alone, from which
  a short attribute can be guessed. One for each block covers vector, timestamp and text together.
- **Crash safety.** A half-written erasure would fail the checksum. The offsets and lengths are first written to a redo
  file, which a start applies before it loads anything.
- **Readers.** Backups read long vectors through mappings, and state transfers read the files. A purge waits for both.
  A download that mixes files erased at different times fails a checksum, or the rule that a live row is never erased.

## Log

A purge seals the segment, and no older file is reused afterwards, because a reused file keeps its old tail.
Truncating the whole log at each purge would force a state transfer on a replica that happened to be restarting.
So a periodic purge removes only segments that are a quarter of the retention old, and it runs three times in each
retention period. The time of the last purge is a file's modification time; a timer would never fire on a node that restarts often.

## Index files

They hold no vectors or attributes, but a hash of each id. A purge saves each changed index again, or removes its
file. Centroids stay. Recomputing them would read every vector at every purge.

## A wrong guess

The first version waited until no subscription retained anything before the checkpoint's timestamp. It timed out
on every idle index node, because an indexer that has nothing to remove never advances its subscription. It now waits only for the last
batch that expired a row.
