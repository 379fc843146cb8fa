"""Stops the client's threads between calls in the process from which uWSGI forks its workers.

By default uWSGI does not reinitialize the interpreter lock after a fork. If another thread holds or
awaits that lock, the worker hangs before it runs any code of this package.
"""

import contextlib
import sys
import threading
from collections.abc import Iterator

from tidegate._cluster import Cluster, stop_all_streams
from tidegate._fork import register_child_handler

_lock = threading.Lock()
_call_count = 0


def _reset_call_count() -> None:
    global _lock, _call_count
    _lock, _call_count = threading.Lock(), 0


register_child_handler(_reset_call_count)


def _is_uwsgi_master() -> bool:
    # An application may have a module of its own with that name.
    uwsgi = sys.modules.get("uwsgi")
    if uwsgi is None or not hasattr(uwsgi, "worker_id"):
        return False
    return not (uwsgi.worker_id() or uwsgi.mule_id() or uwsgi.i_am_the_spooler())


@contextlib.contextmanager
def stop_threads_in_uwsgi_master(cluster: Cluster) -> Iterator[None]:
    """Enclose a call to `cluster`. In uWSGI's master, the last running call ends all streams."""
    global _call_count
    if not _is_uwsgi_master():
        yield
        return
    with _lock:
        _call_count += 1
    try:
        yield
    finally:
        with _lock:
            _call_count -= 1
            if _call_count == 0:
                # The discovery of the members needs a stream.
                cluster.list_node_ids()
                stop_all_streams()
