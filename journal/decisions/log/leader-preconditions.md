# Preconditions that the leader checks

## Problem

Four commands depended on something that only the client or the accepting node had checked, before the command waited for the log:
[a restore's token](../../bugs/restore-ignores-forced-recovery.md), [the deletes since an import's read](../../bugs/killed-import-restores-deleted-row.md),
[the list of `text_attributes`](../../bugs/langchain-overwrites-concurrent-text-attributes.md) and [the number of collections](../../bugs/concurrent-creations-exceed-collection-limit.md).
A check at apply would change what a logged command does, and so need cluster version 5.

## Design

1. The accepting node puts the preconditions into a *trailer*, the next command of its batch. Queues and peer messages carry it like any command.
2. The leader removes it, and checks the applied state and the commands that it has yet to apply. No wait lies between that and the append.
3. A command that fails is replaced by its outcome query, so the refusal holds for every copy. One whose result depends on an unapplied command gets `OVERLOADED`, and its node sends it again.
   A refused token is not logged, [as before](../../bugs/refused-token-hides-applied-write.md). A repeat is never checked.
4. A trailer is a metadata update whose condition cannot hold. A leader of an earlier build logs it without effect.
5. Each replica keeps the hashed ids and the filters of the deletes of the last 180 s, in at most 8 MiB, by commit timestamp, and the ids that those filters have removed. A staged delete counts at its commit.
   A drop, a restore or a change of an alias counts as a delete of all rows under that name.
   The accepting node tests a write against those that it has applied, on another thread, and advances the write's watermark. The leader tests the rest, for at most 4 ms.
   It tests [an unapplied filter](../../bugs/concurrent-filter-passes-read-watermark.md) on the earlier versions of the rows too.

Where the leader cannot tell, it refuses: for a watermark before its checkpoint or a forgotten delete, and after a filter of over 64 KiB or one that has removed over 10,000 rows.
The history needs no place in checkpoints for that reason.

## What was measured

This change fixes wrong results. An import of 15,000 small rows went over a link of 300 KB/s to one node. These are single runs of a debug build on an overloaded machine.

| Deletes by filter beside it | Without `read_watermark` | With it |
|---|--:|--:|
| About 20 a second, matching none of its rows | 6.6 s | 6.9 s |
| About one a second, matching 20 rows | 7.1 s | 9.1 s |
| About one every 2 s, matching all rows | 7.3 s | 17.3 s |

## Options

These were rejected by argument, and not built.

| Option | Flaw |
|---|---|
| A new peer message | Earlier builds of cluster version 4 cannot decode it, and cannot be told from later ones. |
| The [history of delayed writes](delayed-writes.md) | It has no filters, ignores 200 ms, and an import's own upserts would fill it within seconds. |
| Remember only the rows that a delete removed | A cleanup after a killed import would miss the rows of its late batch. |
| A token's trailer on every write | It doubles the commands of single-row writes, whose result already says that the outcome is unknown. |
