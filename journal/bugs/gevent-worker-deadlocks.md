# Bug: a preloaded gevent worker deadlocked while a replica was down

Found by an independent tester of the clients (a model).

**Cause.** The client's locks were created before gevent's patch, so they were native. `Thread.start` waits for the new thread, which under gevent
runs other greenlets while the locks are held.

**Fix.** A connection starts its thread with `_thread.start_new_thread`, which does not wait. Such a thread is not in `threading.enumerate`, so three tests
now patch that function or find the thread by its id.

**Test.** `test_start_does_not_wait_for_the_thread` failed before the fix.
