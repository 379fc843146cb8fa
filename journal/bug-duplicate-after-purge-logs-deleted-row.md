# Bug: a duplicate that arrives after `purge` puts a deleted row back into the log

Status: open

Found by the developer (a model) who fixed [duplicates during a purge](bug-purge-leaves-late-duplicate.md). A paused
follower holds a write that the client repeats elsewhere and then deletes. The purge fails for that follower and
succeeds for the other nodes. When the follower resumes and forwards the write, the row is in their log again. If the
duplicate is delayed before it reaches a node, the same happens after a purge that succeeded everywhere.

**Cause.** Duplicates are detected when applied, so their rows are logged. They stay until the next purge.

**Why it is open.** Looking up the `request_id` before the append was rejected. It locks the store's writer for every
proposal, and misses expired ids and the parts of staged writes.

**Test.** `tests/known_bugs/timing_dependent/duplicate_after_purge_logs_deleted_row.py`, as an expected failure.
