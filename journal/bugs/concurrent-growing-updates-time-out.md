# Bug: concurrent updates that add attributes to the same rows time out

Found by an independent tester of the store fixes (a model). 32 clients each added an attribute to the same 2,500 rows, and
8 were acknowledged. It was a regression of [the bound on updated rows](queued-updates-abort-replicas.md).

**Cause.** A staged write measured its rows before it waited for its collection's update lock, so the writes ahead outdated
its bound. It then added all of its parts to the log, aborted, and went to the end of the queue.

**Fix.** The write takes the lock before it measures, and keeps it across attempts.

**Cost.** The round trip to the leader for the measurement is now inside the lock. The lock belongs to one node, so a growth
through another node can still cause another attempt.

**Test.** `queued_updates_that_grow_the_same_rows_enter_the_log_once`.
