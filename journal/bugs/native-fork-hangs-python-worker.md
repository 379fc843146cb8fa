# Bug: after a fork without Python's hooks, a child with an inherited Python client can hang

Status: open

Found by the developer (a model) who fixed [inherited connections](uwsgi-worker-inherits-dead-connections.md). The
script makes a request, holds the interpreter lock for 50 ms, and forks through `ctypes`. The child hangs before it calls the client.
With `os.fork`, 100 of 100 children write their row. uWSGI is the only server that we know to fork in this way, and it is
[fixed](uwsgi-worker-hangs-on-interpreter-lock.md), because the client can recognize its master.

**Cause.** A thread of the client waits for the interpreter lock during the fork. The child inherits that thread's
request for the lock, but not the thread, and waits for it to take over. CPython requires `PyOS_AfterFork_Child` after a fork, which such a program omits.

**Attempts.** A program without Tidegate, whose only other thread sleeps for 10 ms in a loop, ran three times for each case on CPython 3.11.7.
Each `pthread_atfork` handler ended the hang, but broke forks that work today, in the whole process:

| Handler | The script's fork | What it breaks |
|---|---|---|
| None | Hangs | |
| `PyOS_AfterFork_Child` | Works | `os.fork` runs its hooks twice. A native library's child died of a fatal error in 2 of 3 runs. |
| All three fork functions of CPython | Works | The same hooks run twice. A fork on a native thread crashes the parent. |
| A Python callback that suspends the thread | Works | It needs the interpreter lock, so the process deadlocks if the holder waits for a native thread that forks. |

**A fix can exist.** The child runs no code of the client before the hang, so the client must have no runnable thread between calls. Ending the streams
after every call, as under uWSGI, would cost all programs a connection for each request. Otherwise the calling threads and event loops must drive the sockets
themselves, which replaces `_connection.py`, `_stream.py` and `_task.py`. That was not built.
Parking the threads between calls is not enough. One that is looking up a name or connecting cannot be parked, so each call would have to wait for it, which takes 3 s while any member is silent.

**Workaround.** Fork with `os.fork`, call `PyOS_AfterFork_Child`, or first use the client in the child.

**Test.** `tests/known_bugs/timing_dependent/native_fork_hangs_python_worker.py`, as an expected failure.
