# Bug: an index node's `get` with `on_lag: fail` waited for a silent log node

An independent tester (a model) once saw a wait of 2.5 s. With paused log nodes, our test showed a wait for the whole `timeout_ms`.

**Cause.** Such a read gets one attempt at one log node, which only the timeout ended. `count` and `scan` take the same path.

**Fix.** The attempt also ends once the log node has not answered a ping for 1 s. A slow read on a log node that answers pings continues.

**Cost.** Silence cannot be detected at once, so the refusal takes about 1.3 s.

**Test.** `a_get_with_on_lag_fail_does_not_wait_for_a_silent_log_node` failed before the fix.
