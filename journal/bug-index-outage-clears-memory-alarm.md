# Bug: an outage of the index nodes clears their memory alarm, and no copy fits afterwards

Status: open

Found by an independent tester of the operator's tools (a model). The alarm was raised, a writer kept retrying, and all copies
of a shard were partitioned for 22 s. The alarm ended and 130 MB committed. Every search still got 503 30 s after the
partition had ended. No data is lost. Release 0.2.0 has the bug too. Pausing the only index node has the same effect.

**Cause.** `measure_shard_memory` in `crates/node/src/space/shard_memory.rs` counts only the reports of live nodes. A shard
without one has neither an alarm nor a write limit.

**Why it is open.** It was found too late for a fix to be tested, and none was tried. The last reports could count while a
shard has no live copy.

**Test.** `tests/known_bugs/timing_dependent/index_outage_clears_memory_alarm.py`, as an expected failure.
