"""Large responses that take long to arrive."""

import threading
from concurrent.futures import ThreadPoolExecutor

from mock_nodes import URLS, Network, start_nodes
from test_recovery import connect_client

from tidegate import _messages_pb2 as messages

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
