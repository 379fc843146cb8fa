# Bug: a power loss just after an upgrade made all members wait for a removed seed

Found by a review of the code (a model), and reproduced by a tester (a model) on a disk with slow flushes.

**Cause.** A node removed the marker `unknown-removals` before another task had stored the completed member history, and reported itself ready before either. Failed writes of that history and of the marker `sole-voter` were not retried.

**Fix.** The node stores the history, then removes the marker, and only then reports itself as a voter under a leader. The three writes are retried each second.

**Cost.** The first start with an incomplete history is ready later, by one request to each seed and one flush.

**Tests.** `removed_seeds_stay_unknown_until_the_member_history_is_stored` and `a_failed_write_of_the_sole_voter_marker_is_retried` in `crates/log/tests/cluster/failed_steps.rs`.
