"""Starting the thread of a connection neither blocks under a lock nor loses the connection."""

import _thread
import threading
from collections.abc import Callable
from typing import Any

import pytest
from mock_nodes import TIMEOUT_MS, URLS, Network, start_nodes

from tidegate import Client


class JobTimeoutError(Exception):
    pass


def patch_thread_start(patch: pytest.MonkeyPatch, start: Callable[..., object]) -> None:
    patch.setattr(_thread, "start_new_thread", start)
    patch.setattr(threading.Thread, "start", start)


@pytest.mark.parametrize("has_started", [False, True])
def test_connection_works_after_a_signal_has_interrupted_the_start(
    network: Network, monkeypatch: pytest.MonkeyPatch, has_started: bool
) -> None:
    start_nodes(network, 7, URLS[:1])
    start_thread = _thread.start_new_thread

    def interrupt_start(*arguments: Any) -> None:
        if has_started and len(arguments) == 2:
            start_thread(*arguments)
        raise JobTimeoutError

    with Client(URLS[0]) as client:
        session = client.create_session()
        with monkeypatch.context() as patch:
            patch_thread_start(patch, interrupt_start)
            with pytest.raises(JobTimeoutError):
                session.count("notes")
        assert session.count("notes", timeout_ms=20_000).served_by == "r0"


def test_start_does_not_wait_for_the_thread(
    network: Network, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Under gevent, such a wait runs other greenlets while the client holds native locks."""
    start_nodes(network, 7, URLS[:1])
    monkeypatch.setattr(threading.Event, "wait", lambda *_: pytest.fail("the caller waited"))
    with Client(URLS[0]) as client:
        assert client.create_session().count("notes", timeout_ms=TIMEOUT_MS).served_by == "r0"
