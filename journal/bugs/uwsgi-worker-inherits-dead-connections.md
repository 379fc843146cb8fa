# Bug: in uWSGI workers, every request of an inherited Python client timed out

Found by an independent tester of the clients (a model).

**Cause.** uWSGI forks without running Python's fork hooks. The connections kept streams whose threads did not exist
in the worker.

**Fix.** Each entry point compares the process id, and runs the same handlers as the hook (`_fork.py`).

Such a fork can also hang the interpreter, which is [another bug](uwsgi-worker-hangs-on-interpreter-lock.md).
The Rust client needs a Tokio runtime, which does not survive a fork.

**Test.** `test_a_fork_without_hooks_is_detected_by_the_process_id`.
