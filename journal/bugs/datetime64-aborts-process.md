# Bug 108: a NumPy timestamp killed the client's process

Found by an independent tester of the clients (a model). A `datetime64[15m]` ended it with SIGILL.

**Cause.** orjson aborts on some units.

**Fix.** No NumPy value reaches orjson. NumPy formats the time, and a year outside 1 to 9999 is refused. The
suggested `astype` would drop nanoseconds.

**Test.** `test_no_datetime64_unit_ends_the_process` failed before the fix. The tester's script passes.
