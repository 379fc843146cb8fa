# Bug: a purge through a lagging replica omitted a new member

**Found by:** An independent tester (a model).

**How it showed:** It succeeded without asking r3, which kept the deleted row.

**Cause:** The replica listed the nodes before it had applied the log.

**Fix:** After its own purge, in which it catches up, it lists the nodes again and purges the new ones.

**Tests:** `a_purge_through_a_lagging_replica_includes_a_new_member` failed before the fix. In the script, r3 is now
purged.
