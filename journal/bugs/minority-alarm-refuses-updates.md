# Bug: one follower with a memory alarm refused large updates

**Found by:** An independent tester of the fixes to checksums and space alarms (a model).

**How it showed:** 2,000 updates got `OVERLOADED` through that follower, and committed through the leader. The fix of
bug 21 caused this.

**Cause:** Only the receiving node's memory was checked.

**Fix:** The node asks the voters for their free memory, and admits the write as soon as a quorum has enough.

**Costs and limits:** One round trip for each staged write with updates, and a new peer request. Below cluster version 3
the check is still local.

**Tests:** `a_large_update_needs_memory_on_a_majority_whichever_node_receives_it` failed before the fix. The script
passes.
