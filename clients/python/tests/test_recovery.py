"""The client goes on after faults of nodes, of the network and of its own process."""

import _thread
import contextlib
import gc
import socket
import sys
import threading
import time
from unittest.mock import MagicMock

import pytest
from h2 import events
from h2.config import H2Configuration
from h2.connection import H2Connection
from h2.settings import SettingCodes
from mock_nodes import TIMEOUT_MS, URLS, Network, Node, start_nodes, write_until
from tqdm import tqdm

from tidegate import Client, TidegateError
from tidegate._stream import Credentials, Stream, StreamError


def connect_client(node_count: int) -> Client:
    client = Client(URLS[0])
    cluster = client._cluster
    write_until(
        client, lambda: sum(m.connection.state is not None for m in cluster.members) == node_count
    )
    return client


def test_read_returns_to_nodes_that_refused_it_while_another_is_paused(network: Network) -> None:
    nodes = start_nodes(network, 7, URLS[:3])
    with connect_client(3) as client:
        nodes[2].is_paused = True
        for node in nodes:
            node.failures = ["NOT_READY"] * 2
        assert client.create_session().count("notes", timeout_ms=20_000).served_by in ("r0", "r1")


@pytest.mark.parametrize("is_read", [True, False])
def test_request_continues_after_three_attempts_on_paused_nodes(
    network: Network, is_read: bool
) -> None:
    nodes = start_nodes(network, 7, URLS)

    def pause_at_next_request(node: Node) -> None:
        def pause_node(*_: object) -> None:
            node.is_paused |= sum(other.is_paused for other in nodes) < 3

        node.on_request = pause_node

    with connect_client(4) as client:
        for node in nodes:
            pause_at_next_request(node)
        session = client.create_session()
        if is_read:
            assert session.count("notes", timeout_ms=20_000).served_by
        else:
            assert session.delete("notes", ["a"], timeout_ms=20_000).commit_timestamp


def test_member_list_of_a_node_that_catches_up_removes_no_member(network: Network) -> None:
    nodes = start_nodes(network, 7, URLS[:3])
    with connect_client(3) as client:
        del network[URLS[0]], network[URLS[1]]
        nodes[2].is_ready, nodes[2].members = False, {"r0": URLS[0]}
        nodes[2].failures = ["NOT_READY"] * 1000
        session = client.create_session()
        with pytest.raises(TidegateError):
            session.count("notes", timeout_ms=2000)
        network[URLS[1]] = nodes[1]
        assert session.count("notes", timeout_ms=20_000).served_by == "r1"


def test_connection_works_after_a_thread_failed_to_start(
    network: Network, monkeypatch: pytest.MonkeyPatch
) -> None:
    start_nodes(network, 7, URLS[:1])
    with Client(URLS[0]) as client:
        session = client.create_session()
        with monkeypatch.context() as patch:
            patch.setattr(_thread, "start_new_thread", MagicMock(side_effect=RuntimeError("limit")))
            with pytest.raises(TidegateError, match=r"UNAVAILABLE.*limit"):
                session.delete("notes", ["a"], timeout_ms=100)
        assert session.count("notes", timeout_ms=TIMEOUT_MS).served_by == "r0"


def test_threads_end_once_a_client_and_its_sessions_are_unreferenced(network: Network) -> None:
    [node] = start_nodes(network, 7, URLS[:1])
    other_thread_ids = set(sys._current_frames())
    thread_ids: set[int] = set()
    node.on_request = lambda *_: thread_ids.add(threading.get_ident())
    session = Client(URLS[0]).create_session()
    gc.collect()
    session.count("notes", timeout_ms=TIMEOUT_MS)
    # The connection's thread may have reused the id of one that has just ended.
    [thread_id] = thread_ids | (set(sys._current_frames()) - other_thread_ids)
    del session
    deadline = time.monotonic() + 20
    while thread_id in sys._current_frames():
        assert time.monotonic() < deadline
        gc.collect()
        time.sleep(0.05)


@pytest.mark.parametrize("progress", [False, True])
def test_bulk_load_takes_no_lock_that_processes_share(
    network: Network, monkeypatch: pytest.MonkeyPatch, progress: bool
) -> None:
    start_nodes(network, 7, URLS[:1])
    shared_lock = MagicMock()
    monkeypatch.setattr(tqdm, "_lock", shared_lock, raising=False)
    monkeypatch.setattr("tqdm.auto.tqdm._lock", shared_lock, raising=False)
    with Client(URLS[0]) as client:
        client.create_session().bulk_load("notes", ["a"], [[1]], progress=progress)
    assert shared_lock.mock_calls == []


def test_upload_makes_the_node_answer_pings_throughout(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("tidegate._stream._CONNECT_TIMEOUT_SECONDS", TIMEOUT_MS / 1000)
    message_bytes = 1 << 20
    unsent_messages = iter([bytes(message_bytes)])
    server = H2Connection(H2Configuration(client_side=False))
    server.initiate_connection()
    server.update_settings({SettingCodes.INITIAL_WINDOW_SIZE: 4 * message_bytes})
    server.increment_flow_control_window(4 * message_bytes)

    def upload_message(port: int) -> None:
        stream = Stream(f"http://127.0.0.1:{port}", Credentials())
        with contextlib.suppress(StreamError):
            list(stream.exchange_messages(lambda: next(unsent_messages, None)))

    bytes_between_pings = [0]
    with socket.create_server(("127.0.0.1", 0)) as listener:
        thread = threading.Thread(target=upload_message, args=[listener.getsockname()[1]])
        thread.start()
        with listener.accept()[0] as connection:
            while sum(bytes_between_pings) < message_bytes:
                connection.sendall(server.data_to_send())
                data = connection.recv(message_bytes)
                assert data
                for event in server.receive_data(data):
                    if isinstance(event, events.DataReceived):
                        bytes_between_pings[-1] += len(event.data)
                    elif isinstance(event, events.PingReceived):
                        bytes_between_pings.append(0)
    thread.join()
    assert max(bytes_between_pings) <= 64 << 10
