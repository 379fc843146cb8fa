# A read that needs the disk keeps a thread, and reads its rows in batches

Status: superseded in part by [cold-search-cost.md](cold-search-cost.md), which replaces the disk threads.

## Problem

At 200M × 768, about a twentieth of the vectors are cached. In 0.3.0 a socket thread called `madvise` for each candidate and then waited in a page
fault, so all its connections waited too. An I/O error was a `SIGBUS`, and a wrong checksum stopped the node.

## How a read waits

A search reads vectors for own rows, the tail, each round of the index, copy sets, code scans, filters and its hits. Each result steers what follows.

| Option | Result |
|---|---|
| Repeat the search after each batch has arrived | Not built: four batches would scan the lists five times. |
| Scan on estimates, and read afterwards in a future | Not built: it covers only the index's candidates, and the stopping rule is trained on exact distances. |
| Stackful coroutines | Not built: searches hold thread-local buffers and locks, so any later edit could deadlock. |
| Several threads for each core, each with its own ring | Chosen. No search code changes, and a batch costs one system call and one wake-up. A shared I/O thread would cost two. |

A socket thread tests each mapped row with `mincore`, and gives the read up at the first miss. The next 32 reads of that collection go straight to a disk thread.
After 128 cached rows in a row it tests one in 16, so a long scan of a nearly cached collection can still wait for a few pages.
A thread whose last 4,096 tests have passed samples likewise from the first row of each read, because the tests took a tenth of the search threads' CPU on cached rows of 768 dimensions.

## How a page is read

`fio`, random 4 KiB reads of a 1.5 GB file in a 200 MB cgroup, one run of 4 s each on a busy virtual machine:

| Method | Reads/s | CPU a read, µs |
|---|--:|--:|
| io_uring, `O_DIRECT` | 81,000 | 6.0 |
| io_uring, buffered | 78,000 | 11.5 |
| 32 threads with one `pread` each, `O_DIRECT` | 63,000 | 51 |
| The same, buffered | 67,000 | 51 |

Direct reads never warm the cache. So a read is buffered with a probability of (free memory / row files)², and at least one in 32.
Without the square, the TLB shootdowns of page reclaim took 6% of the disk threads' CPU time.
Without io_uring, a thread announces its whole batch with `fadvise` and then calls `pread`, which avoids a wake-up for each page.

## Result

One replica of 500,000 × 768 text-like float16 rows with 1 KB of text, `--threads 8`, and 200 to 300 MB of page cache in the cold runs.
Each is one run of 5 s on a busy virtual machine. CPU time is that of the threads that ran the searches.

| Run | Searches/s | p99, ms | Recall | Reads a search | Batches | CPU a search, µs |
|---|--:|--:|--:|--:|--:|--:|
| Cached, socket work included | 1,476 | 21 | 0.992 | 0 | 0 | 640 |
| Cold | 1,490 | 14 | 0.985 | 22.8 | 2.9 | 1,360 |
| Cold, 4,000 offered | 3,816 | 139 | 0.987 | 23.0 | 2.9 | 1,260 |
| Cold, with 1,000 writes/s | 987 | 36 | 0.982 | 23.5 | 3.6 | 1,420 |
| Cold, io_uring denied by seccomp | 1,481 | 268 | 0.984 | 21.4 | 3.0 | 1,940 |

A read is one page, with the hit's text. The highest rate was 88,000 reads/s, and `fio` reached 114,000 in the same minute.

**The target of 8 µs a read was missed:** a read adds about 30 µs, or 60 without io_uring. `fio` keeps 128 reads in flight, whereas a search sleeps
after every eight. In a profile, context switches, inter-processor interrupts and the virtual disk's notifications led the kernel's time.
Several searches on one ring would share those costs. That, and bare metal, were not measured.

The first version let a search that had met an uncached row continue on zeros. A socket thread then spun for seconds, by reading because
all distances tied and the search kept widening. Searches now test `has_read_ended` after each scan.

## Damage

A copy in a thread's buffer is only a cache: if its checksum is wrong, the mapping decides. A `SIGBUS` handler maps zeros over an unreadable page,
which fail the checksum. Background work verifies a private copy, since a page can be evicted and read again between a check and its use.

## Attribute updates

An update copies the row's vector on the apply thread. Each replica now starts that read when it appends the entry, so it overlaps the flush and the
replication. Apply is ordered, so it still waits if the read takes longer than those, and during the replay at a start.

## Filters on long strings

A search first tested its candidates' long strings one at a time, so a selective filter waited for the disk once for each row. The first
such read in a batch of 64 candidates now requests the records of the rest. Requesting them earlier would parse each row's attributes twice, also for filters that need no record.
