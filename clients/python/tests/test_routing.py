"""Node selection from reported states. Nothing is sent."""

import random

from tidegate import _messages_pb2 as messages
from tidegate._connection import Connection
from tidegate._index_nodes import select_copies
from tidegate._routing import Member, find_leader, select_for_read, select_for_write
from tidegate._stream import Credentials
from tidegate._token import COUNTER_BITS

NOW = 100.0
NOW_MS = 1_000_000


def create_member(node_id: str, lag_ms: int = 0, zone: str = "a", leader_id: str = "") -> Member:
    connection = Connection("http://127.0.0.1:7420", Credentials())
    watermark = (NOW_MS - lag_ms) << COUNTER_BITS
    connection.state = messages.NodeState(is_ready=True, watermark=watermark, leader_id=leader_id)
    connection.received_at = NOW
    return Member(connection, is_seed=True, node_id=node_id, zone=zone)


def list_selected_ids(members: list[Member], age_ms: int = 0, zone: str | None = None) -> set[str]:
    minimum = (NOW_MS - age_ms) << COUNTER_BITS
    return {select_for_read(members, minimum, zone, NOW).node_id for _ in range(300)}


def test_lagging_node_gets_only_tokens_that_it_covers() -> None:
    members = [create_member("current"), create_member("slow", 300), create_member("far", 2000)]
    assert list_selected_ids(members) == {"current"}
    assert list_selected_ids(members, age_ms=3000) == {"current", "slow"}


def test_stalled_node_gets_only_tokens_that_it_covers() -> None:
    members = [create_member("ahead"), create_member("stalled", 2)]
    assert list_selected_ids(members) == {"ahead", "stalled"}
    for member in members:
        member.connection.received_at += 0.03
    assert list_selected_ids(members) == {"ahead"}
    assert list_selected_ids(members, age_ms=2) == {"ahead", "stalled"}


def test_own_zone_is_preferred_until_its_node_is_silent() -> None:
    members = [create_member("remote"), create_member("local", zone="b")]
    assert list_selected_ids(members, zone="b") == {"local"}
    members[1].connection.unanswered_since = NOW - 0.2
    assert list_selected_ids(members, zone="b") == {"remote"}


def test_distant_node_gets_reads_only_if_no_nearer_one_is_eligible() -> None:
    members = [create_member("near"), create_member("distant")]
    for member, round_trip_seconds in zip(members, [0.001, 0.08], strict=True):
        member.connection.round_trip.record_frame(NOW, is_idle=True)
        member.connection.round_trip.record_answer(NOW + round_trip_seconds)
    assert list_selected_ids(members) == {"near"}
    members[0].connection.unanswered_since = NOW - 0.2
    assert list_selected_ids(members) == {"distant"}


def test_most_advanced_node_names_the_leader() -> None:
    members = [create_member("old", 900, leader_id="old"), create_member("new", leader_id="new")]
    assert find_leader(members, NOW) is members[1]


def test_writes_in_a_busy_cluster_go_through_one_answering_follower() -> None:
    members = [create_member(zone, zone=zone, leader_id="a") for zone in "abc"]
    leader, remote, local = members
    assert select_for_write(members, None, "c", NOW) is leader
    assert leader.connection.state
    leader.connection.state.cluster_writes_per_second = 30_000
    assert select_for_write(members, leader, "c", NOW) is local
    assert select_for_write(members, remote, "c", NOW) is remote
    local.connection.unanswered_since = NOW - 0.2
    assert select_for_write(members, local, "c", NOW) is remote
    remote.connection.unanswered_since = NOW - 0.2
    assert select_for_write(members, remote, "c", NOW) is leader


def test_clients_spread_over_index_nodes_that_have_joined() -> None:
    random.seed(1)
    nodes = [messages.IndexNodeStatus(url=str(index)) for index in range(30)]
    subsets = [{"0", "1", "2"}] * 50
    for _ in range(30):
        for node in nodes:
            node.reads_per_second = 300 * sum(node.url in urls for urls in subsets)
        subsets = [set(select_copies(nodes, urls, 3, 300)) for urls in subsets]
    assert all(1200 <= node.reads_per_second <= 1800 for node in nodes)
