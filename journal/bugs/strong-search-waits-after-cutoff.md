# Bug: an index node's strong search with `on_lag: fail` outwaited the node's cutoff

Found by an independent tester of the shard fixes (a model). With all log nodes paused just before it, the search was refused only after its
whole `timeout_ms` of 15 s. Release 0.2.0 has the bug too.

**Cause.** The confirmation is part of a strong read, so it may take the whole timeout. The gate tested for a cutoff only before that wait.

**Fix.** An index node's wait for a confirmation also ends once the node is cut off, or no log node has answered a ping for 1 s.

**Cost.** Silence cannot be detected at once, so the refusal takes about 1.3 s. Log nodes are unchanged.

**Test.** `a_strong_search_with_on_lag_fail_ends_once_the_node_is_cut_off` failed before the fix.
`a_strong_search_with_on_lag_fail_ends_once_the_quorum_is_lost` covers a log node that still answers.
