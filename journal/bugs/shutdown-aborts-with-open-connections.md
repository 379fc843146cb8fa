# Bug: a shutdown aborts if a large request is still open

Status: fixed

Found by a developer (a model), when the in-process tests began to fail on a panic of any thread: four of them had always hidden this one.
With unfinished uploads open, SIGTERM ended the release build of 0.4.0 with SIGABRT in 3 of 6 runs. The log and the rows were already saved.
A divergent node stops its server in the same way before it rebuilds itself, so it could exit instead.

**Cause.** A connection moves between I/O threads and keeps its timers. Each thread dropped its own runtime when it stopped, and Tokio panics
if another thread then polls a timer of that runtime.

**Fix.** The runtimes are dropped only after every I/O thread has stopped polling, and those of the compute pools first. It costs nothing.

**Test.** `a_timer_of_another_thread_can_be_polled_while_the_pool_stops`.
