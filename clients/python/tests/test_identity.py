"""Nodes of other clusters and releases, and members that move."""

import dataclasses
from collections.abc import Callable

import pytest
from mock_nodes import TIMEOUT_MS, URLS, Network, start_nodes, write_until

from tidegate import Client, ErrorCode, TidegateError


def test_another_cluster_gets_requests_only_once_it_replaces_every_member(network: Network) -> None:
    start_nodes(network, 7, URLS[:3])
    with Client(URLS[0]) as client:
        write_until(client, lambda: len(client.list_node_ids()) == 3)
        network.clear()
        [other] = start_nodes(network, 8, URLS[:1])
        with pytest.raises(TidegateError, match=r"UNAVAILABLE|OUTCOME_UNKNOWN"):
            client.create_session().delete("notes", ["a"], timeout_ms=1500)
        assert other.writes == []

        nodes = start_nodes(network, 8, URLS[:3])
        write_until(client, lambda: any(node.writes for node in nodes))


def test_most_seeds_decide_the_cluster(network: Network, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("tidegate._binding._SEED_TIMEOUT_SECONDS", TIMEOUT_MS / 1000)
    [other] = start_nodes(network, 8, URLS[:1])
    start_nodes(network, 7, URLS[1:3])
    with Client(URLS[:3]) as client:
        client.create_session().delete("notes", ["a"], timeout_ms=TIMEOUT_MS)
    assert other.writes == []


def test_disconnected_seed_does_not_hide_its_members_new_url(network: Network) -> None:
    start_nodes(network, 7, URLS[:3])
    with Client(URLS[:3]) as client:
        write_until(client, lambda: len(client.list_node_ids()) == 3)
        del network[URLS[0]]
        moved, *_ = start_nodes(network, 7, [URLS[3], *URLS[1:3]])
        write_until(client, lambda: moved.writes)


def test_tied_seeds_select_no_cluster(network: Network, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("tidegate._binding._SEED_TIMEOUT_SECONDS", TIMEOUT_MS / 1000)
    nodes = start_nodes(network, 8, URLS[:1]) + start_nodes(network, 7, URLS[1:2])
    with Client(URLS[:2]) as client, pytest.raises(TidegateError):
        client.create_session().delete("notes", ["a"], timeout_ms=300)
    assert not any(node.writes for node in nodes)


def test_release_before_0_3_gets_no_request(network: Network) -> None:
    [node] = start_nodes(network, 7, URLS[:1])
    node.max_cluster_version = 0
    with Client(URLS[0]) as client, pytest.raises(TidegateError, match=r"before 0\.3\.0"):
        client.create_session().delete("notes", ["a"], timeout_ms=2000)
    assert node.writes == []


def test_release_0_3_gets_no_field_that_it_would_ignore(network: Network) -> None:
    [node] = start_nodes(network, 7, URLS[:1])
    node.max_cluster_version = 3
    with Client(URLS[0], discover_members=False) as client:
        session = client.create_session()
        # The first call is queued before the node has reported its version.
        calls: list[Callable[[], object]] = [
            lambda: session.create_collection("notes", 1, "l2", text_attributes=["body"]),
            lambda: session.update_collection("notes", text_attributes=[]),
            lambda: session.search("notes", [1], 1, text="refund"),
            lambda: session.search_batch("notes", [[1]], 1, texts=["refund"]),
            lambda: session.search("notes", [1], 1, group_by="ticket"),
            lambda: session.search_batch("notes", [[1]], 1, include_attributes=["title"]),
            lambda: session.get("notes", ["a"], include_attributes=False),
            lambda: session.scan("notes", include_attributes=["title"]),
            lambda: session.set_alias("live", "notes"),
            lambda: session.delete("notes", ["a"], conditions={("other", "a"): 0}),
        ]
        for call in calls:
            with pytest.raises(TidegateError, match="requires cluster version 4") as raised:
                call()
            assert raised.value.code == ErrorCode.FAILED_PRECONDITION
        session.create_collection("notes", 1, "l2")
    assert len(node.writes) == 1


def test_release_0_4_gets_no_limit_that_it_would_ignore(network: Network) -> None:
    [node] = start_nodes(network, 7, URLS[:1])
    node.max_cluster_version = 4
    with Client(URLS[0], discover_members=False) as client:
        session = client.create_session()
        calls: list[Callable[[], object]] = [
            lambda: session.search("notes", [1], text="refund", min_vector_score=0),
            lambda: session.search_batch("notes", [[1]], texts=["refund"], min_vector_score=0),
            lambda: session.delete("notes", ["a"], max_deleted_count=0),
        ]
        for call in calls:
            with pytest.raises(TidegateError, match="requires cluster version 5"):
                call()
    assert node.writes == []


def test_seed_that_refuses_the_key_fails_no_request(network: Network) -> None:
    start_nodes(network, 7, URLS[:3])[2].is_key_refused = True
    # A new client sends its first request to a random seed.
    for _ in range(40):
        with Client(URLS[:3]) as client:
            assert client.create_session().count("notes", timeout_ms=TIMEOUT_MS).served_by


@pytest.mark.parametrize("node_count", [1, 2, 3])
def test_key_that_no_seed_accepts_is_reported(network: Network, node_count: int) -> None:
    for node in start_nodes(network, 7, URLS[:node_count]):
        node.is_key_refused = True
    with Client(URLS[:3]) as client, pytest.raises(TidegateError) as caught:
        client.create_session().count("notes", timeout_ms=TIMEOUT_MS)
    assert caught.value.code == ErrorCode.UNAUTHENTICATED


def test_revoked_key_is_reported_while_half_of_the_seeds_are_down(network: Network) -> None:
    start_nodes(network, 7, URLS[:2])
    with Client(URLS[:2]) as client:
        session = client.create_session()
        session.count("notes", timeout_ms=TIMEOUT_MS)
        restarted_node = dataclasses.replace(network[URLS[0]], is_key_refused=True)
        del network[URLS[1]]
        network[URLS[0]] = restarted_node
        with pytest.raises(TidegateError) as caught:
            session.count("notes", timeout_ms=20_000)
    assert caught.value.code == ErrorCode.UNAUTHENTICATED
