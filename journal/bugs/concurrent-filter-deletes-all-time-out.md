# Bug: of many concurrent large deletes by filter, none commits

Status: open

It is fixed except on saturated cores; see "Limit" below.

Found by a developer (a model), in the script of [an earlier bug](concurrent-filter-deletes-abort-all-replicas.md). Of 1,500 identical deletes of 240,000 rows,
1,497 got `OVERLOADED` and 3 `UNAVAILABLE` after their 5 s. Nothing was applied.

**Cause.** Long scans of a collection run in turn, after two short steps each. Every step of the running scan queued behind the second steps of all others,
which occupied the apply thread for 4.5 s.

**Fix.** The running scan passes the queue of its collection, so its steps alternate with the other commands.

**Limit.** With three replicas of a debug build on four cores, 76 to 741 deletes committed in each of five runs. In three runs where index training took those cores, still none did.

**Cost.** While a long scan runs, the other costly writes of its collection get one turn for each of its steps.

**Test.** `a_step_of_a_long_scan_waits_for_one_queued_command_of_its_collection`. `tests/known_bugs/timing_dependent/concurrent_filter_deletes_all_time_out.py` shows the limit beside 16 busy loops, as an expected failure, in 16 of 20 runs.
