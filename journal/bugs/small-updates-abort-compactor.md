# Bug: small updates of wide rows aborted a node in the attribute compactor

**Found by:** An independent tester of the fixes to checksums and space alarms (a model).

**How it showed:** Under an rlimit of 1,100 MiB, writes of 100 updates aborted the node in 2 of 4 runs.

**Cause:** A merge allocates the size of its inputs while they are alive, and took up to 1 GiB of them under any memory
limit.

**Fix:** A merge takes at most 1/32 of the memory limit. Runs before the newest ones are now merged too, or else emptied
runs would accumulate behind that limit.

**Costs and limits:** Below 32 GiB, a large attribute index has more runs to search; that was not measured. One batch
can still make a larger run, which is rewritten whole.

**Tests:** `merges_stay_within_their_limit_and_emptied_runs_do_not_accumulate` fails with the fixed limit of 1 GiB. The
script passes.
