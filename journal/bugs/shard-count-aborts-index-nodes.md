# Bug: 1,024 shards aborted the index nodes

**Found by:** An independent tester of release 0.3.0 (a model).

**How it showed:** With 5,000 rows and an `RLIMIT_DATA` of 2 GiB, both index nodes aborted after the shard count was set to 1,024,
and again at each restart.

**Cause:** The planner estimated a copy by its rows alone. An empty copy has about 4 MiB of resident memory, and 9 threads whose
stacks count toward that limit, 27 MiB in all.

**Fix:** The planner adds 32 MiB for each copy. If the layout then does not fit, the old one stays, and `activity` says what is missing.

**Costs and limits:** Without `RLIMIT_DATA`, the estimate is about 28 MiB too high for each copy. With it, a node with many cores has
more stacks than the estimate covers. A map that already assigns too many copies is not reduced; set a lower shard count.

**Test:** `a_layout_whose_empty_copies_do_not_fit_leaves_the_active_one`.
