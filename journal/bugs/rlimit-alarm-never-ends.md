# Bug 51: under an rlimit, a burst of reads raised an alarm that never ended

**Found by:** An independent tester of the limits (a model).

**How it showed:** An empty node with 53 MiB resident claimed to need 1,470 of 1,536 MiB.

**Cause:** mimalloc never unmaps its arenas, so the address space was a high-water mark. Unsent responses could take 1
GiB under any limit.

**Fix:** Under an rlimit, blocks above 512 KiB are mapped outside the arenas. Unsent responses get at most an eighth of
the memory limit.

**Costs and limits:** Under an rlimit each large block costs system calls (not measured). Arenas of small blocks still
stay mapped, and the budget for requests does not scale.

**Tests:** `the_buffers_of_large_requests_count_toward_an_rlimit_only_while_in_use` failed before the fix. The script
passes; only it covers the response limit.
