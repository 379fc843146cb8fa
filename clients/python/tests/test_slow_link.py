"""Large requests and responses that take long to arrive."""

import contextlib
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import numpy as np
import pytest
from conftest import RunningCluster
from mock_nodes import URLS, Network, Node, start_nodes
from test_recovery import connect_client

from tidegate import Client, Session, TidegateError
from tidegate import _messages_pb2 as messages
from tidegate._call import Call
from tidegate._cluster import Cluster
from tidegate._connection import Connection
from tidegate._stream import Credentials
from tidegate._task import Context
from tidegate._token import TokenCell

LARGE_TEXT = "x" * (1 << 20)


def test_only_one_response_to_a_hedged_read_is_downloaded(network: Network) -> None:
    nodes = start_nodes(network, 7, URLS[:2])
    barrier = threading.Barrier(2)

    def enlarge_response(_: messages.Request, response: messages.Response) -> None:
        response.count.receipt.served_by = LARGE_TEXT
        barrier.wait()

    with connect_client(2) as client:
        for node in nodes:
            node.on_request = enlarge_response
            node.may_finish_frame = lambda: any(other.aborted_frame_count for other in nodes)
        assert client.create_session().count("notes", timeout_ms=20_000).served_by == LARGE_TEXT
    assert sum(node.aborted_frame_count for node in nodes) == 1


def test_read_behind_the_download_of_another_is_hedged(network: Network) -> None:
    nodes = start_nodes(network, 7, URLS[:2])
    is_started, is_finished = threading.Event(), threading.Event()

    def enlarge_response(_: messages.Request, response: messages.Response) -> None:
        response.count.receipt.served_by = LARGE_TEXT
        is_started.set()

    with connect_client(2) as client, ThreadPoolExecutor() as executor:
        nodes[0].on_request, nodes[0].may_finish_frame = enlarge_response, is_finished.is_set
        nodes[1].failures = ["NOT_READY"]
        session = client.create_session()
        large_read = executor.submit(session.count, "notes", node_id="r0", timeout_ms=60_000)
        assert is_started.wait(60)
        try:
            assert session.count("notes", timeout_ms=20_000).served_by == "r1"
        finally:
            is_finished.set()
        assert large_read.result().served_by == LARGE_TEXT
    assert nodes[0].aborted_frame_count == 0


def test_download_that_would_miss_the_deadline_is_hedged(network: Network) -> None:
    nodes = start_nodes(network, 7, URLS[:2])
    node_ids: list[str] = []
    is_downloading, is_finished = threading.Event(), threading.Event()

    def enlarge_first_response(_: messages.Request, response: messages.Response) -> None:
        node_ids.append(response.count.receipt.served_by)
        if response.count.receipt.served_by == node_ids[0]:
            response.count.receipt.served_by = LARGE_TEXT
        elif not is_downloading.is_set():
            response.error.code = "NOT_READY"

    def record_progress() -> bool:
        is_downloading.set()
        return is_finished.is_set()

    with connect_client(2) as client:
        for node in nodes:
            node.on_request, node.may_finish_frame = enlarge_first_response, record_progress
        try:
            result = client.create_session().count("notes", timeout_ms=20_000)
        finally:
            is_finished.set()
    assert result.served_by in ("r0", "r1")


def test_write_with_a_slow_upload_to_one_node_fails_over(
    cluster: RunningCluster, session: Session
) -> None:
    upload_sources: list[socket.socket] = []

    def copy_bytes(source: socket.socket, destination: socket.socket) -> None:
        byte_count = 0
        with contextlib.suppress(OSError):
            while data := source.recv(4096):
                destination.sendall(data)
                byte_count += len(data)
                if byte_count > 200_000 and source not in upload_sources:
                    upload_sources.append(source)
                if upload_sources[:1] == [source]:
                    # At this rate the first upload exceeds the write's timeout.
                    time.sleep(0.05)
            destination.shutdown(socket.SHUT_RDWR)

    def relay_connection(client: socket.socket, url: str) -> None:
        with client, socket.create_connection(("127.0.0.1", urlsplit(url).port or 80)) as node:
            threading.Thread(target=copy_bytes, args=(node, client), daemon=True).start()
            copy_bytes(client, node)

    def accept_connections(listener: socket.socket, url: str) -> None:
        with contextlib.suppress(OSError):
            while True:
                arguments = listener.accept()[0], url
                threading.Thread(target=relay_connection, args=arguments, daemon=True).start()

    session.create_collection("slow-upload", 768, timeout_ms=60_000)
    with contextlib.ExitStack() as resources:
        urls = []
        for url in cluster.get_urls():
            listener = resources.enter_context(socket.create_server(("127.0.0.1", 0)))
            urls.append(f"http://127.0.0.1:{listener.getsockname()[1]}")
            threading.Thread(target=accept_connections, args=(listener, url), daemon=True).start()
        proxied = resources.enter_context(Client(urls, discover_members=False)).create_session()
        proxied.count("slow-upload", timeout_ms=60_000)
        proxied.upsert("slow-upload", range(1000), np.ones((1000, 768)), timeout_ms=25_000)
    assert session.count("slow-upload", consistency="strong", timeout_ms=60_000).count == 1000


@pytest.mark.parametrize(
    ("bytes_per_second", "report_age_seconds", "is_shared", "expected_count"),
    [
        (500_000, 0, False, 1),
        (500_000, 1.5, False, 2),
        (100_000, 0, False, 2),
        (100_000, 0, True, 1),
    ],
)
def test_write_is_copied_only_if_its_upload_is_late_and_another_link_is_free(
    monkeypatch: pytest.MonkeyPatch,
    bytes_per_second: int,
    report_age_seconds: float,
    is_shared: bool,
    expected_count: int,
) -> None:
    # Without a stream, the frames stay queued and no node answers.
    monkeypatch.setattr(Connection, "_start_stream", lambda _: None)
    cluster = Cluster(URLS[:2], Credentials(), None, is_discovering=False)
    context = Context(cluster, TokenCell(), lambda: None)
    frame = messages.RequestFrame()
    write = frame.requests.add().write
    # At 500,000 bytes a second, the write takes 6 of its 10 s.
    write.collection, write.options.timeout_ms = "x" * 3_000_000, 10_000
    call = Call(frame, write.options, None, lambda _: (None, ""))

    def list_targets() -> list[Connection]:
        return [target for target in cluster._connections if target._write_ids]

    start = time.monotonic()
    call.advance(context, start)
    for connection in list(cluster._connections) if is_shared else list_targets():
        connection.upload.record_report(0, start)
        connection.upload.record_report(bytes_per_second, start + 1)
    call.advance(context, start + 1 + report_age_seconds)
    assert len(list_targets()) == expected_count


def block_large_write(node: Node) -> tuple[threading.Event, threading.Event]:
    """Return the events that an upsert has started to block its stream, and that it may end."""
    is_started, is_released = threading.Event(), threading.Event()

    def wait_for_release(request: messages.Request, _: messages.Response) -> None:
        if request.write.upserts:
            is_started.set()
            assert is_released.wait(60)

    node.on_request = wait_for_release
    return is_started, is_released


def upsert_large_rows(session: Session, timeout_ms: int) -> None:
    ids, vectors = [str(index) for index in range(1000)], np.ones((1000, 768), np.float32)
    session.upsert("notes", ids, vectors, timeout_ms=timeout_ms)


def test_large_write_blocks_no_other_request(network: Network) -> None:
    is_started, is_released = block_large_write(*start_nodes(network, 7, URLS[:1]))
    with connect_client(1) as client, ThreadPoolExecutor() as executor:
        large_write = executor.submit(upsert_large_rows, client.create_session(), 60_000)
        assert is_started.wait(60)
        try:
            client.create_session().count("notes", timeout_ms=20_000)
            client.create_session().delete("notes", ["a"], timeout_ms=20_000)
        finally:
            is_released.set()
        large_write.result()


def test_write_arrives_after_an_abandoned_large_write(network: Network) -> None:
    [node] = start_nodes(network, 7, URLS[:1])
    is_started, is_released = block_large_write(node)
    with connect_client(1) as client:
        session = client.create_session()
        try:
            while not is_started.is_set():
                with pytest.raises(TidegateError):
                    upsert_large_rows(session, 200)
            with pytest.raises(TidegateError):
                session.delete("notes", ["0"], timeout_ms=200)
            assert node.writes[-1].upserts
        finally:
            is_released.set()
        session.delete("notes", ["0"], timeout_ms=60_000)


def test_large_write_fails_over_from_a_leader_that_answers_pings(network: Network) -> None:
    leader, follower = start_nodes(network, 7, URLS[:2])
    _, is_released = block_large_write(leader)
    with connect_client(2) as client:
        try:
            upsert_large_rows(client.create_session(), 20_000)
        finally:
            is_released.set()
    assert any(write.upserts for write in follower.writes)


def test_large_write_arrives_after_an_abandoned_small_write(network: Network) -> None:
    [node] = start_nodes(network, 7, URLS[:1])
    is_started, is_released = threading.Event(), threading.Event()

    def block_delete(request: messages.Request, _: messages.Response) -> None:
        if request.write.deletes:
            is_started.set()
            assert is_released.wait(60)

    with connect_client(1) as client:
        session, node.on_request = client.create_session(), block_delete
        try:
            while not is_started.is_set():
                with pytest.raises(TidegateError):
                    session.delete("notes", ["0"], timeout_ms=200)
            with pytest.raises(TidegateError):
                upsert_large_rows(session, 1000)
            assert node.writes[-1].deletes
        finally:
            is_released.set()
        upsert_large_rows(session, 60_000)
