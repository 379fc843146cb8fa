# Filter structures after a restart

Figures are from one node on 4 cores, with 1M rows in 1,000 tenants of Zipf sizes, and 2,000 top-10 searches a second over HTTP, each filtered by one tenant.
Rows have 768 float16 dimensions and 1 KB of text, unless 64 dimensions are stated. Searches start when `/readyz` succeeds, and are late after 50 ms.
Other work shared the memory and the disk. Each figure is one run, and not all runs of the two versions alternated.

## Problem

Codes, columns and partial indexes were built only on demand. So a restarted replica was ready without them, and scored up to 24,000 rows for each search, while one thread
read every vector in the order of the postings.

## Options

| Option | Outcome |
|---|---|
| Save only the demand, and encode before serving | Rejected by arithmetic: 3 µs a row and a read of all vectors, or 300 GB at 200M rows. It remains as the path for damaged files. |
| An image of its own for the codes | Not built. It would need the identities of the rows again, and its own purge. |
| Codes as further arrays in the parts of the attribute image | Built. A code follows its posting through every load and purge, so it cannot reach another row. |
| Save columns | Not built. Their boundaries are values of rows, and the loaded postings suffice to build them. Only their fields are saved. |
| Save partial indexes, or their filters | Not built. A purge could not erase the operands, and [the gain](#what-partial-indexes-still-gain) is small. While one serves, it keeps the codes and columns of its fields from expiring. |
| A readiness flag that the compactor clears | Not built. Under writes some run always lacked codes, and a flag that is never cleared would hang. |
| Encode rows when they are inserted | Built. An index that has caught up has all codes, so readiness, forwarding and shard copies needed no change. It moves about 3 µs a row from `index-compact` to the indexer and its pool. |

The header lists the fields whose codes all parts have. A save writes a base when a further field is complete. If a demanded field is missing at a start, the attribute index is built again, with codes.
Release 0.4.0 ignores such parts and indexes their rows again, which one start confirmed.

The header also has the centroid of the codes, which is the mean of up to 512 rows. One huge outlier would make that a scaled copy of itself. So a purge drops a centroid that the remaining rows have left.

## Restarts

| Version | Row files | Ready after, s | Failed searches | Late searches | p99 of the first second, ms |
|---|---|--:|--:|--:|--:|
| 0.4.0 | Cached | 1.3; 1.1; 0.7 | 2,852; 2,478; 853 | 5,824; 5,034; 4,764 | 4,345; 6,037; 3,910 |
| 0.4.0 | Uncached | 1.2; 0.7 | 27,098; 18,907 | 7,797; 6,985 | 3,095; 2,265 |
| Saved codes alone | Cached | 1.2 | 0 | 0 | 33 |
| Saved codes alone | Uncached | 1.3 | 450 | 4,488 | 1,020 |
| Also filling the page cache | Cached, after SIGTERM | 1.3 | 0 | 2 | 40 |
| Also filling the page cache | Cached, after SIGKILL | 1.2 | 0 | 1 | 40 |
| Also filling the page cache | Cached, after 3,000 writes/s and SIGKILL | 1.2 | 0 | 0 | 37 |
| Also filling the page cache | Uncached, after SIGKILL | 4.6; 2.9 | 0; 0 | 0; 15 | 35; 48 |
| Also filling the page cache | Uncached, after 3,000 writes/s and SIGKILL | 2.8 | 0 | 9 | 39 |
| Also filling the page cache | The largest part of the image is damaged | 4.3 | 0 | 3 | 45 |

We had expected the codes to suffice. But a scan of codes reads 67 rows from the disk, which made 134,000 reads a second. So a start now reads the vectors of such a collection
into the page cache, 4 MiB at a time, if all row files fit. If they do not, searches were served from the disk before the restart too; that case was not measured.
Unfiltered searches on uncached files are late in their first second in both versions, with a p99 of 366 and 424 ms, and a collection without codes still starts like that.

At 64 dimensions no search failed in 0.4.0 either.

| Attribute index, bytes a row | On disk, 0.4.0 | On disk, now | In memory with codes, both |
|---|--:|--:|--:|
| 768 dimensions | 55 | 155 | 137 |
| 64 dimensions | 36 | 56 | 38 |

## The first use

This is also the first start after an upgrade, or with an empty disk. The row files are cached.

| Encoding | Failed searches | Late searches | Seconds with a p99 over 50 ms |
|---|--:|--:|--:|
| 0.4.0: one thread | 2,852; 2,478; 853 | 5,824; 5,034; 4,764 | 5; 4; 3 |
| All cores, in file order, as `ingest` | 3,481 | 3,997 | 4 |
| The same, and no partial index starts meanwhile | 775 | 3,824 | 3 |
| The same, as `interactive` (chosen) | 126; 0; 0 | 3,061; 2,882; 2,787 | 2 |

Threads alone gained nothing, because they competed with the exact scans and with the builds of partial indexes. Encoding takes 3 CPU seconds, so 4 cores need at least 0.75 s.
With uncached files, the chosen variant failed 5,850 searches in 6 s, and 0.4.0 then failed 18,907 in 14 s.

## What partial indexes still gain

CPU microseconds for each request, after 28 s of searches, or 12 s at 64 dimensions. The other column is from a build that never requested a partial index.

| Searches | Codes and columns | With partial indexes |
|---|--:|--:|
| 768 dimensions, all tenants | 477 | 421 |
| The tenant of 100,000 rows | 1,259 | 579 |
| Two tenants of about 37,000 rows | 781 | 598 |
| 64 dimensions, all tenants | 188 | 188 |
| The tenant of 100,000 rows | 370 | 392 |

At 768 dimensions they save 12% of the mix, or 0.11 cores at this rate. They cost 130 bytes a row and about 22 CPU seconds on the indexer after each start.
At 64 dimensions they save nothing, for 18 bytes a row. So tenants of these sizes do not need them. Larger collections and moving ranges were not measured.

## Open

- A replica with an empty disk or a damaged header has no demand, and neither has a collection with a full dictionary, which is not saved. Peers could send theirs.
- A run is one part, and the limit of a merge does not count codes. A save or a load holds such a part's codes twice, which is an estimated 3 GB more for each run of 30M rows.
