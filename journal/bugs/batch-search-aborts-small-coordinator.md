# Bug: under an rlimit, sequential batches aborted a coordinator

Found by an independent tester of the coordinator's memory (a model). An index node with six threads and an `RLIMIT_DATA` of 768 MiB aborted at the fourth response of 60 MB, in 4 of 4 runs.
Its address space had grown from 189 to 611 MiB, while 150 MiB were resident.

**Cause.** Blocks of 10 to 512 KiB come from glibc, which gives each thread an arena. An arena releases its free pages, but keeps them mapped, and an rlimit counts them.
Each batch left two more mappings of 57 MiB, one on each thread that had held its rows. The [earlier fix](rlimit-alarm-never-ends.md) covered only mimalloc.

**Fix.** Under an rlimit, all threads share one arena. The address space then stays at 317 MiB through the script's 12 batches.

**Cost.** Under an rlimit, threads share a lock for those blocks (not measured). The arena can still keep the address space of one peak.

**Tests.** `threads_reuse_the_address_space_that_others_have_freed` kept 272 MiB before the fix. The script is now `tests/known_bugs/fixed/batch_search_aborts_small_coordinator.py`.

Three tests of an update that does not fit relied on the retained address space: it needed 844 MB, and 804 to 934 MB are now free, so one of them failed in 3 of 9 runs.
Their update now has 3,500 rows instead of 2,800. An independent reviewer (a model) rejected 3,900, which needs more than the whole limit and so does not test the free memory.
