"""Clients and sessions that a process inherits, as under `gunicorn --preload`."""

import multiprocessing
import os
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import DIMENSION, RunningCluster
from mock_nodes import URLS, Network, start_nodes

from tidegate import Client, Session, TidegateError, _token

CHILD_COUNT = 32
TIMEOUT_MS = 60_000


def check_forked_children(session: Session, collection: str, dimension: int) -> None:
    """Fork while threads use `session`. Each child writes one row through it."""
    is_finished = threading.Event()

    def read_until_finished() -> None:
        while not is_finished.is_set():
            session.count(collection, timeout_ms=TIMEOUT_MS)

    def write_and_read_row(id: str) -> None:
        session.upsert(collection, [id], [[1.0] * dimension], timeout_ms=TIMEOUT_MS)
        assert [row.id for row in session.get(collection, [id], timeout_ms=TIMEOUT_MS).rows] == [id]

    context = multiprocessing.get_context("fork")
    children = [
        context.Process(target=write_and_read_row, args=[str(index)], daemon=True)
        for index in range(CHILD_COUNT)
    ]
    with ThreadPoolExecutor() as executor:
        readers = [executor.submit(read_until_finished) for _ in range(2)]
        try:
            for child in children:
                child.start()
        finally:
            is_finished.set()
        for reader in readers:
            reader.result()
    for child in children:
        child.join(TIMEOUT_MS / 1000)
        assert child.exitcode == 0
    result = session.count(collection, consistency="strong", timeout_ms=TIMEOUT_MS)
    assert result.count == CHILD_COUNT


def test_children_use_the_session_of_a_busy_parent(session: Session, collection: str) -> None:
    check_forked_children(session, collection, DIMENSION)


def test_a_child_replaces_the_inherited_client(
    cluster: RunningCluster, client: Client, session: Session, collection: str
) -> None:
    def replace_client() -> None:
        client.close()
        with Client(cluster.get_urls()) as new_client:
            new_client.create_session().upsert(collection, ["a"], [[1.0] * DIMENSION])

    child = multiprocessing.get_context("fork").Process(target=replace_client, daemon=True)
    child.start()
    child.join(TIMEOUT_MS / 1000)
    assert child.exitcode == 0
    assert session.count(collection, consistency="strong", timeout_ms=TIMEOUT_MS).count == 1


def test_a_child_merges_tokens_after_a_fork_during_a_merge(session: Session) -> None:
    context = multiprocessing.get_context("fork")
    child = context.Process(target=session.merge_token, args=[None], daemon=True)
    with _token._merge_lock:
        child.start()
    child.join(TIMEOUT_MS / 1000)
    assert child.exitcode == 0


def test_a_fork_without_hooks_is_detected_by_the_process_id(
    network: Network, monkeypatch: pytest.MonkeyPatch
) -> None:
    start_nodes(network, 7, URLS[:1])

    def read_after_native_fork() -> None:
        # As in a worker of uWSGI, the connection's thread does not exist.
        session = Client(URLS[0]).create_session()
        with monkeypatch.context() as patch:
            patch.setattr("_thread.start_new_thread", lambda *_: None)
            with pytest.raises(TidegateError):
                session.count("notes", timeout_ms=1)
        monkeypatch.setattr(os, "getpid", lambda: -1)
        assert session.count("notes", timeout_ms=20_000).served_by == "r0"

    child = multiprocessing.get_context("fork").Process(target=read_after_native_fork, daemon=True)
    child.start()
    child.join(TIMEOUT_MS / 1000)
    assert child.exitcode == 0
