"""The client's list of members, when nodes start, move or sit behind a proxy."""

import dataclasses
import time

from mock_nodes import TIMEOUT_MS, URLS, Network, start_nodes, write_until

from tidegate import Client
from tidegate import _messages_pb2 as messages
from tidegate._cluster import Cluster
from tidegate._stream import Credentials


def create_status(urls: list[str], *, is_ready: bool) -> messages.Response:
    members = [{"node_id": f"r{index}", "url": url} for index, url in enumerate(urls)]
    return messages.Response(status={"members": members, "is_ready": is_ready})


def test_list_of_a_starting_node_does_not_make_one_url_the_whole_cluster() -> None:
    cluster = Cluster(URLS[:3], Credentials(), None, is_discovering=True)
    cluster._set_members(create_status(URLS[:3], is_ready=True), 0)
    cluster._set_members(create_status(URLS[:1], is_ready=False), 0)
    cluster.members[0].connection.foreign_cluster_id = 8
    assert cluster._find_successor_cluster() is None
    for member in cluster.members:
        member.connection.foreign_cluster_id = 8
    assert cluster._find_successor_cluster() == 8


def test_client_of_https_urls_uses_no_advertised_http_url(network: Network) -> None:
    cluster = Cluster(["https://proxy.invalid"], Credentials("key"), None, is_discovering=True)
    response = create_status(URLS[:3], is_ready=True)
    response.status.index_nodes.add(url=URLS[3], is_ready=True)
    cluster._set_members(response, 0)
    urls = [connection.url for connection in cluster._connections]
    cluster.close()
    assert urls == ["https://proxy.invalid"]


def test_pinned_read_reaches_its_node_after_a_balancer_has_switched(network: Network) -> None:
    nodes = start_nodes(network, 7, URLS[:3])
    network[URLS[3]] = nodes[0]
    with Client(URLS[3]) as client:
        write_until(client, lambda: len(client.list_node_ids()) == 3)
        connection = client._cluster.members[0].connection
        network[URLS[3]] = dataclasses.replace(nodes[1])
        connection.close_stream()
        deadline = time.monotonic() + TIMEOUT_MS / 1000
        while (state := connection.state) and state.node_id == "r0":
            assert time.monotonic() < deadline
            time.sleep(0.001)
        session = client.create_session()
        for node_id in ("r0", "r1", "r2", "r0"):
            result = session.count("notes", node_id=node_id, timeout_ms=TIMEOUT_MS)
            assert result.served_by == node_id


def test_node_ids_are_listed_after_the_first_request(network: Network) -> None:
    start_nodes(network, 7, URLS[:3])
    # The first status request goes to a random URL, and no node answers at the last one.
    for _ in range(15):
        with Client([URLS[0], URLS[3]]) as client:
            client.create_session().count("notes", timeout_ms=TIMEOUT_MS)
            assert client.list_node_ids() == ["r0", "r1", "r2"]
