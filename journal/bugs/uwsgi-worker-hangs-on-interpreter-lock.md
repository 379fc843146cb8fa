# Bug: under uWSGI's default fork, a worker with an inherited Python client could hang

Found by the developer (a model) who fixed [inherited connections](uwsgi-worker-inherits-dead-connections.md). With uWSGI 2.0.31, four workers and
one write while the application loads, requests timed out after 16 of 24 starts.

**Cause.** uWSGI forks without reinitializing the interpreter lock. A stream's thread held or awaited that lock, and the worker
inherited its state without the thread.

**Fix.** In uWSGI's master, the last running call ends all streams and waits until their threads have no Python frame (`_uwsgi.py`). Only a call starts a
thread, so none exists at any fork, including that of a replacement worker. No request then timed out in 36 starts, 12 of them with `--max-requests 3`.
Workers, mules, spoolers and other servers keep their connections.

**Cost.** Each call in the master connects anew, and waits for its pending connection attempts: 3 s for each silent address, plus the name lookup.

**What remains.** [Other programs that fork in this way](native-fork-hangs-python-worker.md), and threads of the application itself.

**Test.** `test_only_a_worker_keeps_threads_between_calls` failed before the fix. It mocks the module `uwsgi`; the starts above are not in CI.
