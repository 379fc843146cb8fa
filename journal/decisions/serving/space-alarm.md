# Running out of memory or disk space

## Problem

Under `RLIMIT_DATA` of 1,500 MiB a node refused no write, aborted, and aborted again at each restart. On a 200 MiB
disk, 197 MiB of retained log stopped reads and deletes. The index nodes' memory limit missed cgroup v1 and systemd's
nested groups.

## Who refuses

| Option | Result |
|---|---|
| The node that receives the write, for its own space | Writes through its peers still kill it |
| Any node's alarm stops the cluster, as in etcd | One small replica stops all writes |
| An alarm in the log | A replica that has stopped following never learns of the others' alarms |
| Alarms in the gossip; a write needs a quorum without one (chosen) | The small replica must protect itself |

So an exhausted replica refuses entries that grow the data. It still takes one that cannot commit without it, or a
write that was in flight when the alarms rose would block every delete behind it.

The error is `OVERLOADED`. A new code would have been clearer, but released clients treat an unknown code as an
unknown outcome, and the condition is often transient: a checkpoint frees memory, and truncating the log frees disk.

The thresholds of 80% and 90% are margins for a sampling interval of 100 ms, not tuned values. Scattered deletes free few
whole pages, so after deletes the alarm allows as many new rows again, up to 85%.

## Address space

An rlimit counts mappings, and a vector array doubles, so the node requires room for its resident size once more.
The first version accepted only 15,000 rows of 3 KB under 1,500 MiB, because mimalloc reserves 1 GiB at its first
allocation. Setting a smaller arena at the top of `main` changed nothing: the standard library allocates before
`main`. The option is now set from `.init_array`, and only under an rlimit.

## Giving space back

One node of a development build, 200,000 rows of 256 dimensions and 200 bytes of text, one run:

| | Resident MiB | `rows/` MiB |
|---|---|---|
| Empty | 17 | 0 |
| Loaded | 366 | 199 |
| 25 s after deleting nine of every ten rows | 227 | 37 |
| 10 s after deleting the collection | 70 | 1 |

Only wholly vacant pages return. Moving live rows together would return the rest, but every index refers to rows by
slot, so it amounts to a restart.

On a 300 MiB disk the alarm rose at 192 MiB of rows. Deleting a third of them is within the usual compaction ratio
of 1.7, so a node that is low on disk compacts to 1.05, as far as the free space allows; the rows then took 137 MiB.
After another program had filled that disk, searches, deletes and a restart worked on the released reserve.

## Index nodes

The alarm covered only a majority of a shard's copies, so one small index node grew until it was killed, and injected space
faults did not reach index nodes at all. Pausing its change stream would keep it alive, but it would then never see the deletes
that make its shard fit again. A copy is only a cache, so the node discards it and retries with a backoff.
A new copy also could not open on a full disk, which stalled a change of layout. It now opens in memory.

## A real cgroup

One node in a version 1 cgroup of 600 MiB took 168,500 rows of 2.3 KB and refused the next at 481 MiB, naming the cgroup. After SIGKILL it
restarted within the limit, counted all rows and answered a search. It took writes again 0.1 s after half of the rows were deleted.

At 70 MB/s of overwrites, 1M × 768 rows outgrew a disk of 8 GiB. The alarm rose at 1 GiB, but a checkpoint and an index file that were being written then met
a full disk and failed. No process stopped on the two nodes whose logs we read.
