# Bug 115: one failed thread start disabled a Python connection

Found by an independent tester of the clients (a model). Every later request timed out.

**Cause.** The stream was recorded as running, and only its thread would have reset that.

**Fix.** A failed start is a failed connection: the request gets `UNAVAILABLE` and is retried.

**Test.** `test_connection_works_after_a_thread_failed_to_start` failed before the fix. The tester's script passes.
