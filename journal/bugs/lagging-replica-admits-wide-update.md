# Bug: a lagging follower admitted an update that aborted the majority

**Found by:** An independent tester of the fixes to checksums and space alarms (a model).

**How it showed:** The leader refused an update of 1,740 wide rows. A follower that had been paused committed it, and
two nodes ran out of memory.

**Cause:** The follower measured the updated rows in its own store, which lacked them.

**Fix:** The leader measures them, after confirming its leadership. Waiting for the follower to catch up was rejected,
because one that is out of space never does.

**Costs and limits:** Two round trips for each staged write with updates, and a new peer request. Below cluster version
3 the measurement is still local. Rows that grow between it and the commit count with their old size.

**Tests:** `a_follower_without_the_rows_refuses_an_update_that_does_not_fit` failed before the fix. The script passes.
