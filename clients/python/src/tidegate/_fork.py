"""Resets the threads, locks and sockets that a forked child has inherited.

A fork in native code, such as that of uWSGI, skips the hooks of `os.register_at_fork`. Each entry
point of the package therefore calls `reset_if_forked` too.
"""

import os
import threading
from collections.abc import Callable

_handlers: list[Callable[[], None]] = []
_process_id = os.getpid()
_reset_locks: dict[int, threading.Lock] = {}
"""By process id, because a thread of the parent may have held its lock during the fork."""


def register_child_handler(handler: Callable[[], None]) -> None:
    """Run `handler` once in each forked child, before it uses the package."""
    _handlers.append(handler)


def reset_if_forked() -> None:
    """Run the handlers unless this process already has."""
    if (process_id := os.getpid()) != _process_id:
        with _reset_locks.setdefault(process_id, threading.Lock()):
            if process_id != _process_id:
                _run_handlers()


def _run_handlers() -> None:
    global _process_id
    for handler in _handlers:
        handler()
    _process_id = os.getpid()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_run_handlers)
