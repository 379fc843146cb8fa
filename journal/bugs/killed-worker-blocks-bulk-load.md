# Bug 114: one killed worker blocked `bulk_load` in all forked workers

Found by an independent tester of the clients (a model). They waited in tqdm without a timeout.

**Cause.** Even a disabled bar takes tqdm's multiprocessing lock, which nobody releases for a dead holder.

**Fix.** The bar has only a thread lock, which a forked child replaces.

**Test.** `test_bulk_load_takes_no_lock_that_processes_share` failed before the fix. The tester's script passes.
