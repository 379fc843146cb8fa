# Bug: a signal's exception during a connect disabled the connection

Found by an independent tester of the clients (a model).

**Cause.** The stream was recorded before its thread started, and only that thread would reset it.

**Fix.** It is recorded after the start. A thread whose stream was never recorded ends at once.

**Test.** `test_connection_works_after_a_signal_has_interrupted_the_start` failed before the fix.
