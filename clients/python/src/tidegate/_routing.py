"""Chooses the node for a request, by the rules of crates/client/src/router.rs.

Routing affects only latency and load. Each node's gate enforces the token whatever is chosen here.
"""

import random
from collections.abc import Sequence
from dataclasses import dataclass
from statistics import fmean

from tidegate import _messages_pb2 as messages
from tidegate._connection import Connection
from tidegate._token import COUNTER_BITS

_READ_RESPONSE_TIMEOUT_SECONDS = 0.05
"""Longer than in the Rust client, because a response can wait 5 ms for the interpreter lock."""
_WRITE_RESPONSE_TIMEOUT_SECONDS = 1.0
_CURRENT_LAG_MS = 20
_MAX_LAG_MS = 1000
_STALL_LIMIT_SECONDS = 0.02
_MAX_EXTRA_ROUND_TRIP_SECONDS = 0.02
_QUEUE_MARGIN = 16
_ZONE_LOAD_TOLERANCE = 1.05
_MIN_BALANCED_READS_PER_SECOND = 500
_SPILL_GAIN = 5
"""The fraction of reads that leave the zone, per unit of relative excess load."""
_MIN_BATCHED_WRITES_PER_SECOND = 4000
"""In a cluster with more, a Python client is one of many, and sends its writes to a follower."""
_BATCHING_HYSTERESIS = 2
_FOLLOWER_RESPONSE_TIMEOUT_SECONDS = 0.1


@dataclass(eq=False)
class Member:
    """A node that the client can use. `node_id` is empty until it has been reported."""

    connection: Connection
    is_seed: bool
    node_id: str = ""
    zone: str = ""
    is_listed: bool = False
    """Whether the last list of members had the node."""
    pinged_at: float = 0.0
    request_count_at_ping: int = 0
    target: tuple[int, float] = (0, 0.0)
    """A watermark of another node that this one had yet to reach, and when it was first seen."""

    def update_target(self, watermark: int, highest_watermark: int, now: float) -> None:
        """Take `highest_watermark` as the new target, unless the previous one is still ahead."""
        if not watermark < self.target[0] <= highest_watermark:
            self.target = (highest_watermark, now)

    def is_stalled(self, watermark: int) -> bool:
        """Return whether the node has stopped short of its target, as during an election."""
        target, seen_at = self.target
        return watermark < target and self.connection.received_at >= seen_at + _STALL_LIMIT_SECONDS

    def is_distant(self, nearest: "Member", zone: str | None) -> bool:
        """Return whether the node is outside `zone`, and much farther than `nearest`."""
        extra_seconds = self.connection.round_trip.seconds - nearest.connection.round_trip.seconds
        return self.zone != zone and extra_seconds > _MAX_EXTRA_ROUND_TRIP_SECONDS

    def get_state(self, now: float, silence_limit: float) -> messages.NodeState | None:
        """Return the reported state, unless a frame has been unanswered for `silence_limit`."""
        unanswered_since = self.connection.unanswered_since
        is_silent = unanswered_since is not None and now - unanswered_since >= silence_limit
        return None if is_silent else self.connection.state

    def is_responsive(self, now: float) -> bool:
        """Return whether the node has answered recently enough to get reads."""
        return self.get_state(now, _READ_RESPONSE_TIMEOUT_SECONDS) is not None

    def is_reachable(self, now: float) -> bool:
        """Return whether the node has answered recently enough to get writes."""
        return self.get_state(now, _WRITE_RESPONSE_TIMEOUT_SECONDS) is not None


def is_write_overdue(connection: Connection, now: float) -> bool:
    """Return whether `connection` has been silent for too long to get writes."""
    since = connection.unanswered_since
    return since is not None and now - since >= _WRITE_RESPONSE_TIMEOUT_SECONDS


def is_leader_silent(members: Sequence[Member], now: float) -> bool:
    """Return whether the leader is slow to answer, so that another node may replace it."""
    leader = find_leader(members, now)
    return leader is not None and not leader.is_responsive(now)


def find_leader(members: Sequence[Member], now: float) -> Member | None:
    """Return the leader according to the most advanced node, if it is reachable."""
    states = [state for member in members if (state := member.connection.state) and state.leader_id]
    if not states:
        return None
    leader_id = max(states, key=lambda state: state.watermark).leader_id
    return next((m for m in members if m.node_id == leader_id and m.is_reachable(now)), None)


def select_for_write(
    members: Sequence[Member], previous: Member | None, zone: str | None, now: float
) -> Member | None:
    """Return the leader or, in a busy cluster, a follower that batches the writes of its clients.

    `previous` is the last result, which stays while it is suitable.
    """
    leader = find_leader(members, now)
    if leader is None or (leader_state := leader.connection.state) is None:
        return None
    factor = 1 if previous in (None, leader) else _BATCHING_HYSTERESIS
    if factor * leader_state.cluster_writes_per_second < _MIN_BATCHED_WRITES_PER_SECOND:
        return leader
    followers = [
        member
        for member in members
        if member is not leader
        and not member.is_distant(leader, zone)
        and (state := member.get_state(now, _FOLLOWER_RESPONSE_TIMEOUT_SECONDS))
        and state.is_ready
        and state.leader_id == leader.node_id
    ]
    return max(
        followers, key=lambda m: (m is previous, m.zone == zone, random.random()), default=leader
    )


def select_fallback(members: Sequence[Member], now: float) -> Member:
    """Return a random one of the members that are most likely to answer."""

    def rank_member(member: Member) -> tuple[bool, bool, bool, float]:
        state = member.get_state(now, _READ_RESPONSE_TIMEOUT_SECONDS)
        is_ready = state is not None and state.is_ready
        return member.is_reachable(now), state is not None, is_ready, random.random()

    return max(members, key=rank_member)


def select_for_read(
    members: Sequence[Member], minimum: int, zone: str | None, now: float
) -> Member:
    """Return the better of two members that can soon answer a read at `minimum`."""
    serving = _get_serving_states(members, now)
    if not serving:
        return select_fallback(members, now)

    # Reports differ in age, so each watermark is extrapolated to now before the comparison.
    positions_ms = {
        member: (state.watermark >> COUNTER_BITS) + 1000 * (now - member.connection.received_at)
        for member, state in serving.items()
    }
    newest_ms = max(positions_ms.values())
    highest_watermark = max(state.watermark for state in serving.values())
    eligible = []
    for member, state in serving.items():
        member.update_target(state.watermark, highest_watermark, now)
        lag_ms = newest_ms - positions_ms[member]
        is_current = lag_ms <= _CURRENT_LAG_MS and not member.is_stalled(state.watermark)
        if is_current or (lag_ms <= _MAX_LAG_MS and state.watermark >= minimum):
            eligible.append(member)
    if not eligible:
        return select_fallback(members, now)
    nearest = min(eligible, key=lambda member: member.connection.round_trip.seconds)
    eligible = [member for member in eligible if not member.is_distant(nearest, zone)]
    if local := [member for member in eligible if member.zone == zone]:
        mean_load = fmean(serving[member].reads_per_second for member in eligible)
        limit = max(mean_load * _ZONE_LOAD_TOLERANCE, _MIN_BALANCED_READS_PER_SECOND)
        excess = fmean(serving[member].reads_per_second for member in local) / limit - 1
        if random.random() >= _SPILL_GAIN * excess:
            eligible = local

    return _select_shorter_queue({member: serving[member] for member in eligible})


def select_index_node(members: Sequence[Member], now: float) -> Member | None:
    """Return the better of two ready index nodes. Each can coordinate a search at any watermark."""
    serving = _get_serving_states(members, now)
    return _select_shorter_queue(serving) if serving else None


def _get_serving_states(members: Sequence[Member], now: float) -> dict[Member, messages.NodeState]:
    return {
        member: state
        for member in members
        if (state := member.get_state(now, _READ_RESPONSE_TIMEOUT_SECONDS)) and state.is_ready
    }


def _select_shorter_queue(serving: dict[Member, messages.NodeState]) -> Member:
    first, second = random.choices(list(serving), k=2)
    first_length, second_length = (
        max(serving[member].pending_reads, member.connection.count_pending_requests())
        for member in (first, second)
    )
    return second if first_length > 2 * second_length + _QUEUE_MARGIN else first
