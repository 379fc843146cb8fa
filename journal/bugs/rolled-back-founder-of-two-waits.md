# Bug: a rolled-back founder with one peer waits for an entry that never committed

Status: open

The founder of a cluster of two flushes an entry that its peer does not get, and then starts from a copy of its disk from its time as the only voter. No leader is elected again. No data is lost. Release 0.4.0 does the same.

**Cause.** The founder cannot tell that history from one in which it removed its peer and confirmed the write alone. [The fix for larger clusters](rolled-back-founder-awaits-uncommitted-entry.md) has the argument.

**Untried fix.** Store in the flush record whether the node was the only voter.

**Test.** `a_rolled_back_founder_does_not_wait_for_an_uncommitted_entry_after_the_growth` in `crates/log/tests/cluster/growth.rs`, as an expected failure.
