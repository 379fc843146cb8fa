# Bug: an index node refused a strong read while it connected to a log node

Found by an independent tester of the shard fixes (a model). A strong search with `on_lag: fail` got `NOT_READY` after 250 ms,
whatever its `timeout_ms`, if a proxy delayed new connections by 0.6 s. So did a strong `get`. No release has the bug.

**Cause.** The [test for silent log nodes](strong-search-waits-after-cutoff.md) counted a node without a connection as silent.

**Fix.** For a strong read, the test reconnects, and gives up after the 2 s that also define a cutoff. Delays of 0.6 s and 1.5 s now pass.

**Cost.** If no log node can be connected to, the refusal takes up to 2.3 s.

**Test.** `a_connecting_node_is_silent_only_after_the_connect_timeout` fails without the fix.
