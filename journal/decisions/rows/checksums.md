# Checksums of replicas and shard copies

## Problem

Two upgrade bugs left nodes with different rows for good, and nothing noticed. A replica on an older build skipped an
acknowledged write and answered strong reads without it. A change of the row-to-shard function sent deletes to the
wrong shard, so searches returned deleted rows. Cluster versions fix those two; this is for the next one.

## What to hash

| Option | Cost | Result |
|---|---|---|
| Hash a snapshot now and then, as the tests' digest does | Reads every vector, from disk above 256 dimensions | Rejected: detection would take as long as the scan |
| A sum of row hashes, hashing the old row again at its delete | No memory; a disk read in apply for a long vector | Rejected |
| The same, with 32 bits stored beside the id | 4 bytes a row on average, in a line that a delete by id has loaded | Chosen |

The sum is not stored. Loading a checkpoint reads every row anyway and hashes it then, so the formats did not change and
a checkpoint of 0.1.0 gets the right value. The first version hashed the commit timestamp into the stored bits. It is now
mixed in when summing, so that a slot can be filled before its timestamp is known.

`store_bench` at its defaults (3M × 64, 6M single-row writes in batches of 32), five alternating runs of 04fceae and its
parent, on 32 shared cores at a load average near 40:

| | Before | After |
|---|---|---|
| Single-row write, mean ns | 1126, 1207, 1417, 1258, 1307 | 1027, 1174, 1344, 1497, 1525 |
| Batch of 32, median µs | 29, 29, 28, 30, 28 | 27, 28, 30, 33, 35 |
| Bulk batch of 1,000, median µs | 330, 231, 241, 260, 248 | 246, 304, 260, 332, 336 |
| Bytes a row after the load | 423, 424, 421, 421, 421 | 423, 425, 428, 421, 424 |
| Delete by filter, ms | 30, 64, 80, 77, 97 | 49, 172, 118, 131, 142 |
| Restart, s | 0.85, 1.05, 3.01, 1.54, 1.70 | 1.06, 1.96, 1.93, 1.51, 1.94 |

The medians differ by 56 ns a bulk row and 86 ns a single-row write, which is 0.003 cores at 30,000 writes/s. The second
figure is within the noise; the worst pair differs by 239 ns. A delete by filter is about 1.6 times slower, presumably
because the thread that expires the rows had not loaded their ids.

## Where to compare

A log entry that asks for a checksum would need a new command, and shard copies do not see the log. The last timestamp of
each second needs no message: a store samples itself before its first change after that, and ticks supply such a change
when idle. A copy's batches end wherever its log node cut them, so it splits the one batch a second that spans the timestamp.

The first version took the leader's proposed timestamp as that of the next change. After clocks are set back, commit
timestamps lead the proposals, so it would have taken no sample until the clock caught up. The store now predicts the timestamp.

Log nodes poll each other instead of trusting a verdict of the leader, which can be the wrong one. Discarding a disk is safe
only while a majority keeps theirs, so only admitted voters count. One round is not enough: two nodes that are wrong at
different timestamps could each count the other. A node therefore stops answering first, and then asks again.

A divergent node that must wait keeps voting. Its log is intact, and withdrawing it would cost fault tolerance for nothing.

## Shard copies

| Option | Misses |
|---|---|
| The majority of a shard's copies | One or two copies, and the bug above, in which every copy keeps the deleted row |
| The publisher sends a checksum of the changes that it sent | The same bug: the copy that keeps the row receives exactly what was sent |
| The publisher keeps a sum for each shard | Nothing, but it must assign every row at each start, which reads all vectors |
| The majorities must add up to the log's checksum; otherwise scan | A row that all copies hold in one wrong shard, until its delete goes elsewhere. Chosen. |

Only the last was built. It costs nothing while the cluster is right, and it never condemns a copy on a vote alone.

## Tests

A fault switch in the store would have put a branch on the write path. The tests instead delete a row from a stopped node's
checkpoint through the store, which is what an upgrade bug leaves behind. Every run of the fault runner fails if any node
logs a mismatch, so those runs test for false positives and for real divergence at once.
