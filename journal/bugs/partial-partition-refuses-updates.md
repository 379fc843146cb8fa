# Bug: a follower that reaches only the leader delays or refuses large updates

Found by an independent tester of the store fixes (a model). With five voters, each takes 2 s, and concurrent ones time
out. Release 0.2.0 passes.

**Cause.** The receiving node asks the voters for their free memory over its own connections, while it holds the
collection's lock.

**Fix.** The leader asks, on the request `FindMemoryShortage` of cluster version 3. It is separate from `MeasureRows`,
because it must follow the lock to see the memory that earlier updates took.

**Cost.** One more hop for a staged update through a follower.

**Test.** `a_follower_that_reaches_only_the_leader_learns_the_free_memory_of_all_voters`.
