# Bug: copies on dead index nodes suppressed the memory alarm

Found by an independent tester of the operator's tools (a model). With one of two copies dead, writes continued until the
other was discarded. Release 0.2.0 has it too.

**Cause.** The alarm needed a majority of the copies in the map. Dead copies, and their incomplete replacements, counted as having memory.

**Fix.** It needs a majority of the ready copies on live nodes. The other live copies count only if none is ready.

**Cost.** One small node stops upserts while it has the only ready copy of a shard.

**Test.** `the_last_live_copy_raises_the_memory_alarm` failed before the fix.
