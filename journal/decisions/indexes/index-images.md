# Index images

Status: superseded in part by [paced-purge.md](../rows/paced-purge.md)

## Problem

Index files had no codes, so a start read every vector twice, at random: 43 GB for 3M × 768 with a tenth cached. The attribute and text indexes
had no files. Every save wrote the whole vector index, which took about 1.4 µs a write in a replica share.

## Options

Only the last was built. The costs of the others are estimates.

| Option | Drawback |
|---|---|
| One record for each row, for all indexes | A document's term hashes are as large as its text. A load would scatter entries over all lists. |
| One table of row identities for all files | Slots change at a restart, so old files would need old tables, and one damaged table would lose everything. |
| A file for each run and segment in memory | Every merge would be written again, about five times a row. |
| A base that is rewritten in slices all the time | It needs each slice's dependents. A purge rewrites everything every 35 minutes anyway. |
| A base and appended parts, each with the identities of its rows | 16 bytes for each row in each part, and no appends while a base is written. |

## Design

A row is identified by its key and its checksum term, which covers its content and commit timestamp. So a file from another history cannot give
a row wrong terms, and removals need no record.

A list's centroid never changes, so a list is saved once, and later saves add only new and moved rows. The saver copies them under the writer's lock,
in steps of 0.5 ms. Without the lock it could take a retired entry for that of a new row in the same slot.

The text index keeps its random hash seed in the header. The attribute header has only the names that its parts use, so a purge removes the others.
With a full dictionary that would make refused names look unused, so such an index is not saved.

## Purge

The first build rewrote an image if its index had removed a row. But an index keeps an expired row for its readers, in a sharded cluster for
many seconds. `tidegate purge` then reported success and left the row's attribute values in a part. A rewrite in that time would have kept them too.

Now the change stream decides: an image is purged if a row has expired since its base or its last purge began. A save leaves out every row that is not live
in its snapshot, and writes zeros for the codes of such a row.

A purge looks up the identities of each part, and rewrites only the parts with an expired row, without the index in memory. Once those are half of the image,
it writes a new base, which also drops old lists. So one delete in a quiet collection costs a few parts, but still a lookup of every identity.
A map from rows to parts would avoid that, for about 8 bytes of memory a row (estimated).

## Pacing

Saves run as `maintenance`, and yield every 256 KiB. A purge takes turns with the saves by collection. A requested one runs as `ingest`.

A periodic purge did too, on a thread that outranked searches, and probably made 14 windows late at 50M rows. It now has its own `maintenance` thread, and changes to `ingest`
after a quarter of its interval. `maintenance` alone could miss the deadline: a purge of 200M rows needs about 9 CPU minutes of the 16 in an interval, and a small node guarantees that class an eighth of a core.

## Loading in parallel

Joining the lists with their journals, recording locations and hashes, and finding the outliers ran on one thread, for 1 µs a row.
Which two entries of a row survive depends on the order of the parts, so the threads divide the slots instead of the parts. Each reads all entries of a group of parts, and skips those of the others.
Atomic counts would have been simpler, but would have made the result depend on timing. The array of locations holds the reservations, so a load needs no counts beside it.

On 3.7M × 16, the indexer's thread went from 3.8 to 0.4 CPU seconds. The first version raised the CPU time of all threads from 12 to 16 s: each of 16 shards also read the entries
of replaced lists, which were about two thirds of that image. Those are now dropped first, and there are at most 8 shards.
In three alternating starts on 12 busy cores, the vector index then took 2.1 to 2.6 s instead of 3.5 to 4.2 s, for the same CPU time. [real-size.md](../system/real-size.md) has the restart of a large replica.

That version also put the journaled entries of a list first. Searches estimate the radius of a list from its first entries, so the order was restored when a recall test failed after its restart.
That was not the cause: the test failed in 3 of 12 runs afterwards, and in 5 of 16 with the serial load. [The cause](../../bugs/recall-falls-after-restart.md) was older.

## Results

[The last section](#restart-with-cold-files) has the restarts. At 768 dimensions the row files and the images take 380 to 490 bytes a row,
and a start reads nothing else but the log. An earlier release needed 107 to 130 s for 2M × 768 on one core with 4 GiB; that case was not repeated.
The gain of the images was not measured apart from that of the [record files](../rows/record-files.md).

Row checkpoints already followed the changed slots, with a chain of inventory files instead of a bit for each row in each manifest. That was checked by reading, not measured.
They now yield after each block and each group of records.

The images do not shorten a return after 15 s on 100,000 × 768, where most rows have changed. At a load average of 95 to 150 on 32 cores, the cluster committed
9,000 to 20,000 of 30,000 writes a second. The replica served after 16.5, 18.9 and 23.0 s with them, and after 16.7 and 18.0 s without. The target of 15 s needs a run on idle cores,
and so does a shard copy under the full write rate.

## Open

- A load looks up the identities of replaced lists too, although it drops their entries.
- One purge in the fault tests got no response within 90 s, on a saturated machine. It then waited for the paced saves of all collections, which is a possible cause, but was not shown to be it. It did not recur in 36 rounds of that fault.

## Restart with cold files

One replica of 250,000 × 768 that is stopped under 3,000 writes/s, on an overloaded 32-core machine. Sizes are in bytes a row, and ranges span three restarts.

```sh
python benchmarks/faults/restart.py --rows 250000 --search-rate 1 --write-rate 3000 --duration 8
```

| After | Row files, without records | Saved indexes | Log | Read, including the log | Rows indexed | Ready after | CPU |
|---|---|---|---|---|---|---|---|
| SIGKILL | 86–112 | 296–351 | 2,390–2,730 | 970–1,560 | 5,400–16,400 | 1.7–2.9 s | 1.6–2.3 s |
| SIGTERM | 97–112 | 328–373 | 2,350–2,550 | 830–1,580 | 0–21 | 1.7–1.9 s | 1.1–1.6 s |

With 300,000 rows and a log that a purge had emptied, a start read 394 bytes a row.
