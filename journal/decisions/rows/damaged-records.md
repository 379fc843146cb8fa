# Repairing a damaged record

## Problem

A start used to read every row, and so found all damage. It no longer reads the [record files](record-files.md). A reader that stops
at a bad record would then meet it again after each restart. And the only repair was to replace all rows, which is a terabyte at the target size.

## Options

| Option | Assessment |
|---|---|
| Drop the row, and let the transfer of differing rows fetch it | The first plan. That transfer applies versions above the applied timestamp, so it cannot insert an old one. The node could not serve meanwhile. |
| Make every read of a row fallible | The apply thread cannot skip an update, and an index that skips a row gives wrong answers. Only requests can fail. |
| Fetch the version, and write it back in place | The kernel reads a page before it overwrites a part, which fails on a bad sector. A segment of the legacy format would need its own path. |
| Fetch the version to the heap, and let the next checkpoint move the record | Chosen. Shrinking the files already moves records. |

The id, the commit timestamp and the content checksum are in memory, so the node can verify a peer's copy without trusting the peer.
A reader knows only a mapped address. Finding its row scans the table, which avoids a reverse map of 4 bytes a row for a rare event.

## When no peer has the version

The first version tried for 5 s. A reader that cannot fail then left a marker and stopped the node, whose next start
verified all records and set its log and rows aside. One changed byte sufficed for that in three ordinary situations:

| Situation | Effect | Now |
|---|---|---|
| The node starts over 5 s before its peers, as after a power failure | It discarded everything. Two nodes with different bad bytes would both have. | A peer that cannot answer, lags or has the same damage decides nothing, and the reader waits. A shutdown ends the wait, without a marker. |
| An update applies to the row, and the peers are faster | The same. With one of three members down, writes stopped. | The peer sends its live version. An update keeps the vector and the other strings, and memory has the old object with the hashes of its long strings, so the node rebuilds the old version and verifies it. |
| The indexer reads a row that was overwritten while the node was down | The same | The reader waits for the node's own log to expire the row, and for a checkpoint. The node [restarts](../../bugs/damaged-deleted-row-stops-node.md), and that start is an ordinary one. |

The marker remains for a logged write that needs content which no peer has, also on [a single node](../../bugs/damaged-record-stops-single-node.md). Two ways to avoid every restart were rejected by reading:

- **Return zeros, and mark the node divergent.** It would keep voting. But a read that was admitted earlier, a running backup and a new shard copy do not test that state again, and would pass the zeros on.
- **Drop the row at the next start, as a load mismatch.** That ends by itself once the row is overwritten, but the change stream would lack the row's delete in its old shard.

## Scrubbing

A thread verifies 512 rows a second, by slot, with `pread`. A sequential pass would be cheaper for the disk, but the files have no
structure to verify. At 200M rows a pass takes 4.5 days and 2 to 4 MB/s. It starts at a random row, so restarts do not hide the last ones.
A cached page is verified in the cache, which is what a reader would get. A damaged segment is written again from memory.

## Remaining

Damage to a segment that is first seen by a start still replaces the whole store. Segments are 2% to 3% of the bytes at 768 dimensions.

## What was measured

This change adds behavior, not speed. Its CPU cost was not measured by itself.
