# Bug: `purge` left a late duplicate of a write in the logs

**Found by:** An independent tester of the operator's tools (a model).

**How it showed:** A paused follower held a write that the client had repeated elsewhere and then deleted. It resumed
during a purge and forwarded the write. The purge succeeded, with the row in the other nodes' logs.

**Cause:** Duplicates are detected when applied, so their rows are logged. Each node purged once, without waiting for
the others.

**Fix:** After every node has answered, the members purge again through a new commit timestamp.

**Rejected:** Answering a known `request_id` before the append. That puts a lock on the store's writer into every
proposal, and misses expired ids, the parts of staged writes and a deposed leader's own log.

**Limit:** A copy that is appended after the second pass has begun, such as one that a proxy delays, is logged like any
request that arrives after a purge. The next purge removes it. A [later change](duplicate-after-purge-logs-deleted-row.md)
keeps the rows of most such copies out of the log.

**Test:** `a_purge_removes_a_duplicate_that_is_logged_while_it_waits_for_a_node`. It repeats a refused write, whose
rows are still logged, and fails without the second pass.

**Cost:** The command takes up to twice as long, and saves again the indexes that changed meanwhile.

**Later:** The leader [looks up every id](../decisions/rows/repeated-requests.md), which replaced the second pass. The test needed a
duplicate with logged rows, and became `a_duplicate_of_a_refused_write_after_a_purge_logs_no_rows`.
