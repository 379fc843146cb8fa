# Bug 63: large `Multiplex` writes on one connection deadlock for 30 s

Found by an independent tester of the limits (a model). It needs over 256 MiB of them at once, on several streams.

**Cause.** Two streams that wait for the request budget hold the whole connection window, so those that have the budget
receive nothing.

**Fix.** The connection window covers 16 streams, and at most 15 may wait. A further one ends with `OVERLOADED`, because a window for all
1,024 streams would let one connection hold gigabytes. A connection can now buffer 64 MiB instead of 8.

**Test.** `streams_that_wait_for_the_request_budget_leave_window_for_others` failed with the former window. The tester's script passes.
