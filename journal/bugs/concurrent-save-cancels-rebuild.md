# Bug: an index saved during a `rebuild` request counted as its result

Found by the developer of the index (a model), when `a_rebuild_that_a_restart_interrupts_starts_again_once` failed once on a loaded machine.

**Cause.** By reading: the store publishes a request before the engine receives it. A save that began in between gave the old index
the request's timestamp, and then removed its marker. A restart before the end of the rebuild cancelled it.

**Fix.** A file's timestamp is at most the one that the engine had received. It costs nothing.

**Test.** `an_index_saved_before_the_engine_receives_a_rebuild_request_is_not_its_result`, which fails without the fix.
