# Bug: a purge times out on a leader that is deposed during it

Found by a developer (a model) who repeated the log's tests with delayed threads. In 2 of 20 runs of one test, a purge failed after 45 s with "the log was not truncated".

**Cause.** openraft postpones a leader's purge while the entries are in flight to a follower. It does not resume that purge when the node becomes a follower,
and it ignores another request for the same index. The purge's loop repeated that request, so only a later checkpoint could end it.

**Fix.** If the term changes while the loop waits, it requests a checkpoint. Raft runs the postponed purge when it learns of that.

**Test.** `a_purge_that_a_leader_has_postponed_ends_after_a_handover`.

**Cost.** One more incremental checkpoint for each election during that wait.
