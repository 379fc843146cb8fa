# Bug: a staged duplicate that waited during `purge` logged a deleted row

Found by an independent tester of the purge fix (a model), without any fault. A copy of a staged write waited behind 150 others
on one node. The client repeated it elsewhere, deleted its row and purged. The purge succeeded on every node, and later the row
was in all three logs again. Reads did not return it. Release 0.2.0 does the same.

**Cause.** The [lookup for a purged first copy](duplicate-after-purge-logs-deleted-row.md) ran once, before the waits for
the collection's lock, memory, admission and backlogs.

**Fix.** The node repeats the lookup immediately before it submits each part, after all of those waits. That also covers a purge
between two parts. On a match, it aborts the staged write and returns the first result. A part that is already in transit to the
leader is not covered, and is listed with the open cases of that entry.

**Cost.** One call to the log's thread for each part of 512 KiB.

**Test.** `a_staged_duplicate_that_waits_during_a_purge_logs_no_rows` holds the duplicate behind an index backlog, and failed
before the fix. No test has a purge between two parts.

**Later.** Parts have the id, and [the leader does the lookup](../decisions/rows/repeated-requests.md). A node that knows the first
result no longer waits, so the test became `a_staged_duplicate_through_a_node_without_the_first_result_logs_no_rows`.
