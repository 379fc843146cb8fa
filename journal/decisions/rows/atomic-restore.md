# An atomic restore

## Problem

`restore --replace` deleted the collections and then wrote the rows. One refused row left 0 of 1,001,
a kill left a part, and searches meanwhile saw whatever had arrived.

## Options

| Option | Assessment |
|---|---|
| Validate every row before deleting | Covers refused rows, but not a kill, a full node or concurrent searches. |
| Upsert over the old rows, then delete the rest | No extra memory, but searches see a mix and a kill keeps it. It cannot change the dimension. |
| Aliases from names to collections | Adds a lookup to each read and a concept to the API, for one use. |
| Copy staging rows in one command | Stalls the log for the length of the copy, and builds every index again. |
| Fill staging collections, then rename all in one command | Chosen. It costs the memory of both copies until the rename. |

Indexes, checkpoints and shard placement are keyed by the collection's id, so a rename moves nothing.
The change stream carries it as a definition with another name. Coordinators already compare the id in
each part of a search with the one they cached. The command names each row count, so a staging
collection that lost rows is not swapped in.

## What a rename broke

A view resolved the name at the newest timestamp, and then pinned the rows at the index's watermark.
It assumed that a collection has its name from its creation. With a lagging index, it would have paired
the new collection's index with the old one's rows. It now reports lag until the watermark covers the
rename. `restore` first waits for a strong search of each staging collection, so that this lag is short.

## Abandoned staging collections

| Option | Assessment |
|---|---|
| The next restore deletes them | There may be none, and it cannot tell a concurrent restore from a dead one. |
| A lease in the replicated state | Needs a checkpoint field, and a clock jump would expire it. |
| The leader watches their row counts | Chosen. After 180 s without a change on its monotonic clock it proposes an ordinary drop. |

A wrong guess by the leader only fails the restore. A new leader starts the 180 s again. Staging
collections are left out of backups, which would otherwise restore half of a restore.

Writes to a staging collection have no limit on the depth of attributes, because release 0.1.0 could
store [deeper ones](attribute-text.md).
