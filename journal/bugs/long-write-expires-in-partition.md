# Bug: a Python write that was never sent expired in a long partition

Found by an independent tester of the clients (a model).

**Cause.** The client renews an old `request_id` only if no copy is pending, and copies in the queues of connecting streams overlapped throughout.

**Fix.** It first withdraws the copies that are still queued, under each connection's lock.

**Test.** `test_request_id_is_renewed_while_copies_wait_for_connections` failed before the fix.
