# Bug: a small delete ended an index node's alarm, and the resumed load destroyed its copy

Found by an independent tester of the sharding fixes (a model). With a limit of 400 MiB and a load of 36 MiB/s, the node passed
95% and discarded its only copy, so all searches failed. No release has this bug.

**Cause.** [A delete moves the alarm](index-node-alarm-ignores-deletes.md) from 80% to 85%, whatever the size of its rows.
The alarm arrives through reports, and the writes that were accepted meanwhile exceeded the remaining margin.

**Fix.** The [limit on unreported writes](oversized-restore-stops-searches.md) covers this case, because it follows the memory
that is left below 90%, not the alarm. Without it the script lost the copy at 36 and 100 MiB/s, and with it at neither.

**Cost.** The node peaks at about 90% and ends at 86%, where [only a large delete ends the alarm](high-memory-alarm-ignores-deletes.md).

**Test.** `upserts_wait_while_unreported_rows_could_exhaust_an_index_node`.
