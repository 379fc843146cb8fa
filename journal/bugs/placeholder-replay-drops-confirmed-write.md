# Bug: the replay over a placeholder silently undid confirmed writes of other rows

Found by an independent tester of the [fix for damaged records](damaged-record-stops-single-node.md) (a model). One byte of a long string changed on the disk of a single node.
In the replay, a delete by `{"status": {"$ne": "active"}}` matched that row. A later confirmed write updated it, so that write was refused as a whole, with its 50 upserts. The log named only the damaged row.

**Cause.** The placeholder replaced all attributes by `{}`, although the short ones are in the row file. Nothing reported a replayed command that had another result.

**Fix.** The row keeps its short attributes, and each long string that still has its hash. Only a lost string becomes a placeholder, which is a fixed long string.
During the load mismatch, the node logs each write that tests such a string with a filter, or updates its row, since the size limits depend on the string.
After the first one it logs every write with a condition, an update, a filter or a scope, because any of them can depend on the first. Each line has the write's ids, filter and result.

**Limit.** Placeholders are found by their content, so a restart during the replay keeps the direct reports. It forgets that one was made, and with it the reports of the writes that only follow it.

**Cost.** A divergent node scans its rows in memory once. Most of the logged writes have their first result.

**Test.** `a_placeholder_replaces_only_the_damaged_string`, `writes_that_can_depend_on_a_lost_string_are_logged_with_their_rows`.
