# Bug: under uWSGI's default fork, a worker with an inherited Python client can hang

Status: open

Found by the developer (a model) who fixed [inherited connections](uwsgi-worker-inherits-dead-connections.md). The
script makes a request, holds the interpreter lock for 50 ms, and forks through `ctypes`, which skips Python's fork
hooks as uWSGI does. The worker hangs before it calls the client. With `os.fork`, 100 of 100 workers write their row.

**Cause.** A thread of the client waits for the interpreter lock during the fork. The worker inherits that thread's
request for the lock, but not the thread, and waits for it to take over.

**Why it is open.** No code of the client runs in the worker before the hang. uWSGI's `--lazy-apps` and
`--py-call-uwsgi-fork-hooks` avoid it.

**No library with a thread can avoid it.** A script without Tidegate, whose only thread sleeps for 10 ms in a loop, hung in 5 of 5
such forks on CPython 3.11.7. CPython requires `PyOS_AfterFork_Child` after a fork. Calling that from `pthread_atfork` would also run it for
forks that do not hold the interpreter lock, such as those of native libraries. A client without threads could not hedge or keep
connections alive between calls.

**Test.** `tests/known_bugs/timing_dependent/native_fork_hangs_python_worker.py`, as an expected failure.

**Checked.** An independent tester (a model) wrote the script without Tidegate anew, and 5 of 5 forks hung.
