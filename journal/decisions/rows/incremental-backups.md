# A backup resumes by writing an increment of itself

A full backup at the real size is 630 GB. It had to fit on a local disk, and any failure started it again.

**Rows in commit order.** A dump sends each collection's rows by commit timestamp. One timestamp per collection then describes both what a
base has and how far an interrupted backup came. In slot or id order, a resumed backup would need the old snapshot, which a restarted node lacks.

**Deletes.** The store keeps no tombstones beyond its retention, so an increment lists an 8-byte hash of every live id, as the row difference
of a state transfer does. That is 0.2% of a row of 4 KB. A set sketch would be smaller, but needs the base's ids, and so a read of the whole
base.

**Resuming.** After a failure, the backup opens a dump at a new watermark on any member and appends it as a segment: an increment of the
rows so far. This works in a pipe too. `--resume` stores the timestamps and the checksum state beside the target, so that a new process can do the same.

**History.** A forced recovery can make an old row live again without a new timestamp. The header has the cluster id and the epoch, and an
increment across either is refused. Other rollbacks keep the epoch, so the rows that a segment leaves out are also
[compared with a list of row versions](../../bugs/increment-after-directory-rollback.md) at the end of its base. The figures below predate that.

**Restore.** Segments are written in order into hidden collections, and a scan then deletes the ids that the last listing lacks. Reading the
newest increment first would skip overwritten rows, but needs all ids in memory and cannot read a pipe. Nothing is visible before the commit,
so a missing, foreign or damaged increment changes nothing.

**Speed.** The command checks the outline of each message and writes its bytes unchanged. It used to decode and encode every row.

**S3.** `object_store` with `ring` adds 13 packages. Parts grew with the backup, because an upload has at most 10,000; [they now have one size](s3-transfers.md). Credentials must be
explicit: by default the library would ask the instance metadata address, which turns a missing variable into a long timeout.

## What was measured

These figures are from before and after all of these changes together, with 100,000 real embeddings of 768 dimensions and 1 KB of text each (411 MB), on a machine whose other load was several times its cores.
The CPU time adds the node and the command, and is the more reliable figure.

| | Before increments | After | CPU time before | CPU time after |
|---|---|---|---|---|
| Backup to a file in memory | 97 to 134 MB/s | 390 to 476 MB/s | 3.3 to 3.7 s | 1.4 to 1.5 s |
| Backup to SeaweedFS on loopback | | 23 to 105 MB/s | | 2.2 to 2.3 s |
| Increment without changes | | 0.8 MB in 0.12 s | | 0.1 s |
| Restore, during which the node builds the index | 14 to 21 MB/s | 14 to 20 MB/s | 22 to 24 s | 20 to 23 s |
