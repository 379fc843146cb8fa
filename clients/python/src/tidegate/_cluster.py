"""The client's view of the cluster. Requests drive all updates, so an idle client sends nothing."""

import itertools
import threading
import time
import weakref
from collections.abc import Callable, Collection, Iterable, Sequence
from urllib.parse import urlsplit

from tidegate import _messages_pb2 as messages
from tidegate import _routing as routing
from tidegate._binding import ClusterBinding
from tidegate._connection import Connection, Outcome, is_any_stream_thread_running
from tidegate._errors import ACCESS_CODES, TidegateError, create_argument_error
from tidegate._fork import register_child_handler, reset_if_forked
from tidegate._index_nodes import IndexNodes
from tidegate._placement import Placement
from tidegate._routing import Member
from tidegate._stream import Credentials

_DISCOVERY_INTERVAL_SECONDS = 5.0
_DISCOVERY_RETRY_INTERVAL_SECONDS = 0.25
_DISCOVERY_TIMEOUT_SECONDS = 5.0
_MIN_PING_INTERVAL_SECONDS = 0.02
_MAX_PING_INTERVAL_SECONDS = 1.0
_REQUESTS_PER_PING = 8
_THREAD_POLL_INTERVAL_SECONDS = 0.001
_MIN_HEDGE_DELAY_SECONDS = 0.015
_HEDGE_LATENCY_FACTOR = 3
_HEDGE_STEP_FACTOR = 1.06
_RETRY_CREDIT_PER_REQUEST = 0.1
_RETRY_CREDIT_PER_SECOND = 20.0
_MAX_RETRY_CREDIT = 200.0
_MIN_LARGE_WRITE_BYTES = 2 << 20
"""Above a batch of `bulk_load`, which limits its own bytes in flight."""


class Cluster:
    """The members, their connections, and the budget that retries and hedges share."""

    def __init__(
        self, urls: Sequence[str], credentials: Credentials, zone: str | None, is_discovering: bool
    ) -> None:
        if not urls:
            raise create_argument_error("urls must not be empty")
        reset_if_forked()
        self._credentials = credentials
        self._binding = ClusterBinding(urls)
        self._connections: weakref.WeakSet[Connection] = weakref.WeakSet()
        weakref.finalize(self, _close_streams, self._connections).atexit = False
        self.members = [Member(self._create_connection(url), is_seed=True) for url in urls]
        self._listed_count = 0
        self._is_tls_required = all(urlsplit(url).scheme == "https" for url in urls)
        self._zone = zone
        self._is_discovering = is_discovering
        self._is_closed = False
        self.request_ids = itertools.count(1)
        self._reset_state()
        _clusters.add(self)

    def reset_after_fork(self) -> None:
        """Keep the cluster and its URLs, but none of the parent's connections, threads or locks."""
        self._connections.clear()
        seed_urls = [member.connection.url for member in self.members if member.is_seed]
        self._binding = ClusterBinding(seed_urls, self._binding.cluster_id)
        self.members = [
            Member(self._create_connection(m.connection.url), m.is_seed, is_listed=m.is_listed)
            for m in self.members
        ]
        self._reset_state()

    def _reset_state(self) -> None:
        self._index_nodes = IndexNodes()
        self._write_target: Member | None = None
        self._lock = threading.Lock()
        self._has_member_list = False
        self._has_discovered_members = False
        self._discovered_ids: set[str] = set()
        """The ids that `members` had after the last current list."""
        self._request_count = 0
        self._maintained_at = 0.0
        self._next_discovery_time = 0.0
        self._hedge_delay = _MIN_HEDGE_DELAY_SECONDS
        self._retry_credit = _MAX_RETRY_CREDIT

    def close(self) -> None:
        """Close all connections."""
        reset_if_forked()
        with self._lock:
            self._is_closed = True
        for member in self.members + self._index_nodes.members:
            member.connection.close()

    def close_streams(self) -> bool:
        """End the current streams, and return whether there were any. A request opens new ones."""
        with self._lock:
            connections = [item for item in self._connections if item.has_stream()]
        _close_streams(connections)
        return bool(connections)

    def record_request(self) -> None:
        """Count a new request toward the retry budget."""
        with self._lock:
            self._request_count += 1
            self._retry_credit += _RETRY_CREDIT_PER_REQUEST

    def withdraw_retry_credit(self) -> bool:
        """Pay for one retry or hedge. Return false if the budget is exhausted."""
        with self._lock:
            if self._retry_credit < 1:
                return False
            self._retry_credit -= 1
            return True

    def record_read_latency(self, seconds: float) -> None:
        """Move the hedge delay one step toward a multiple of the median latency."""
        is_slow = _HEDGE_LATENCY_FACTOR * seconds > self._hedge_delay
        factor = _HEDGE_STEP_FACTOR if is_slow else 1 / _HEDGE_STEP_FACTOR
        self._hedge_delay = max(_MIN_HEDGE_DELAY_SECONDS, factor * self._hedge_delay)

    def get_hedge_delay(self) -> float:
        """Return the seconds after which an unanswered read is also sent to another node."""
        return self._hedge_delay

    def list_node_ids(self) -> list[str]:
        """Return the members' ids. While connected, it waits for the first list of members."""
        deadline = time.monotonic() + _DISCOVERY_TIMEOUT_SECONDS
        while (
            not self._has_member_list
            and any(member.connection.state for member in self.members)
            and (now := time.monotonic()) < deadline
        ):
            self.maintain_members(now)
            time.sleep(_MIN_PING_INTERVAL_SECONDS)
        return self._get_node_ids()

    def _get_node_ids(self) -> list[str]:
        return sorted(({member.node_id for member in self.members} | self._discovered_ids) - {""})

    def select_member(
        self, minimum: int | None, node_id: str | None, excluded: Collection[Member], now: float
    ) -> Member | None:
        """Select the member for a read at `minimum`, or for a write if that is `None`."""
        if self._is_closed:
            raise create_argument_error("the client is closed")
        self.maintain_members(now)
        if node_id is not None and self._has_discovered_members:
            node_ids = self._get_node_ids()
            if node_id not in node_ids:
                raise create_argument_error(f"node_id must be one of {node_ids}, got {node_id!r}")
        allowed = [m for m in self.members if m not in excluded and node_id in (None, m.node_id)]
        if not allowed:
            return None
        if minimum is not None:
            return routing.select_for_read(allowed, minimum, self._zone, now)
        targets = (self._update_write_target(now), routing.find_leader(self.members, now))
        target = next((member for member in targets if member in allowed), None)
        return target or routing.select_fallback(allowed, now)

    def select_write_connection(self, member: Member, byte_count: int) -> Connection:
        """Select the connection to `member` for a write whose frame has `byte_count` bytes.

        A large write would block the reads and pings behind it, so it uses a second connection.
        A write arrives after an abandoned one only on that one's connection, so it follows it. The
        node may still apply the two in either order.
        """
        connection = member.connection
        needs_bulk = byte_count >= _MIN_LARGE_WRITE_BYTES and not connection.has_abandoned_write()
        if needs_bulk:
            with self._lock:
                connection.open_bulk_connection(self._create_connection)
        bulk = connection.bulk_connection
        if bulk is None or not (needs_bulk or bulk.has_abandoned_write()):
            return connection
        state, bulk_state = connection.state, bulk.state
        return connection if state and bulk_state and state.node_id != bulk_state.node_id else bulk

    def _update_write_target(self, now: float) -> Member | None:
        target = routing.select_for_write(self.members, self._write_target, self._zone, now)
        self._write_target = target
        return target

    def find_shard(self, collection: str, vector: bytes, now: float) -> int | None:
        """Count a search, and return its likeliest shard if that is known."""
        with self._lock:
            if self._index_nodes.record_search(collection, now) and not self._is_closed:
                body = messages.GetPlacementRequest(collection=collection)
                request = messages.Request(get_placement=body)
                self._send_request(request, lambda o: self._set_placement(collection, o), now)
        return self._index_nodes.find_shard(collection, vector)

    def _set_placement(self, collection: str, outcome: Outcome) -> None:
        if isinstance(outcome, TidegateError) or not outcome.HasField("get_placement"):
            return
        response = outcome.get_placement
        data = response.neighborhoods
        placement = Placement(data, response.shard_count) if data else None
        with self._lock:
            self._index_nodes.record_placement(collection, response.layout, placement)
            self._next_discovery_time = 0.0

    def select_index_node(
        self, shard: int | None, excluded: Collection[Member], now: float
    ) -> Member | None:
        """Select the coordinator of a search of `shard`, if an index node is ready."""
        self.maintain_members(now)
        for members in (self._index_nodes.list_copies(shard), self._index_nodes.members):
            if member := routing.select_index_node([m for m in members if m not in excluded], now):
                return member
        return None

    def is_key_refused(self) -> bool:
        """Return whether the cluster refuses the API key. One refusal may be another cluster's."""
        errors = [member.connection.connect_error for member in self.members]
        if all(errors):
            return True
        refusals = [error for error in errors if error and error.code in ACCESS_CODES]
        is_connected = any(member.connection.state for member in self.members)
        return 2 * len(refusals) > len(errors) and not is_connected

    def should_fail_over(self, pending: Collection[Member], now: float) -> bool:
        """Return whether a write that is pending on some members should also be sent elsewhere."""
        self.maintain_members(now)
        if leader := routing.find_leader(self.members, now):
            return leader not in pending and self._update_write_target(now) not in pending
        return not any(member.is_reachable(now) for member in pending)

    def maintain_members(self, now: float) -> None:
        """Ping the members whose state is old, and refresh the list of members when it is due."""
        with self._lock:
            elapsed = now - self._maintained_at
            if elapsed < _MIN_PING_INTERVAL_SECONDS:
                return
            self._maintained_at = now
            credit = self._retry_credit + elapsed * _RETRY_CREDIT_PER_SECOND
            self._retry_credit = min(credit, _MAX_RETRY_CREDIT)
            if (cluster_id := self._find_successor_cluster()) is not None:
                self._binding.cluster_id = cluster_id
            is_leader_silent = routing.is_leader_silent(self.members, now)
            for member in self.members + self._index_nodes.members:
                self._ping_member_if_due(member, now, is_leader_silent)
            if now >= self._next_discovery_time and not self._is_closed:
                self._next_discovery_time = now + _DISCOVERY_RETRY_INTERVAL_SECONDS
                request = messages.Request(status=messages.StatusRequest())
                self._send_request(request, lambda outcome: self._set_members(outcome, now), now)

    def _find_successor_cluster(self) -> int | None:
        """Return the cluster that answers at a seed and at every member's URL, as after a restore.

        A member that is silent may only be cut off.
        """
        seeds = [member for member in self.members if member.is_seed]
        listed = [member for member in self.members if member.is_listed]
        cluster_ids = {member.connection.foreign_cluster_id for member in listed or seeds}
        is_replaced = (
            len(listed) >= self._listed_count
            and len(cluster_ids) == 1
            and any(seed.connection.foreign_cluster_id in cluster_ids for seed in seeds)
            and not any((state := seed.connection.state) and state.is_ready for seed in seeds)
        )
        return cluster_ids.pop() if is_replaced else None

    def _ping_member_if_due(self, member: Member, now: float, is_leader_silent: bool) -> None:
        connection = member.connection
        if state := connection.state:
            if member.node_id not in ("", state.node_id):
                # The URL is that of a balancer, and the previous node needs its own again.
                self._next_discovery_time = 0.0
            member.node_id = state.node_id
        if (bulk := connection.bulk_connection) and bulk.count_pending_requests():
            # The answer tells a write that the node is committing from one that has not arrived.
            bulk.send_ping()
        request_count = self._request_count - member.request_count_at_ping
        is_busy = request_count >= _REQUESTS_PER_PING * len(self.members)
        # A slow request leaves a frame unanswered too. A ping tells it from a paused node.
        is_suspect = (connection.unanswered_since or 0.0) > member.pinged_at
        is_urgent = is_busy or is_suspect or is_leader_silent
        interval = _MIN_PING_INTERVAL_SECONDS if is_urgent else _MAX_PING_INTERVAL_SECONDS
        # Only a ping that follows a pause can correct the round trip.
        interval = max(interval, connection.round_trip.seconds)
        if now - max(member.pinged_at, connection.received_at) >= interval:
            member.pinged_at, member.request_count_at_ping = now, self._request_count
            connection.send_ping()

    def _send_request(
        self, request: messages.Request, callback: Callable[[Outcome], None], now: float
    ) -> None:
        """Send `request` once to a member. The caller holds the lock."""
        request.id = next(self.request_ids)
        frame = messages.RequestFrame(requests=[request]).SerializeToString()
        routing.select_fallback(self.members, now).connection.send_request(
            request.id, frame, callback
        )

    def _set_members(self, outcome: Outcome, requested_at: float) -> None:
        """Apply a status. A connected seed takes precedence over the same node's advertised URL."""
        if isinstance(outcome, TidegateError) or not outcome.status.members:
            return
        with self._lock:
            if self._is_closed:
                return
            self._next_discovery_time = requested_at + _DISCOVERY_INTERVAL_SECONDS
            members = [member for member in self.members if member.is_seed]
            others = {m.connection.url: m for m in self.members if not m.is_seed}
            listed_urls = {status.url for status in outcome.status.members}
            # A node that starts or catches up reports the members of an earlier time.
            is_current = outcome.status.is_ready
            previous_count = 0 if is_current else self._listed_count
            self._listed_count = max(len(outcome.status.members), previous_count)
            for seed in members:
                seed.is_listed &= not is_current
                if state := seed.connection.state:
                    seed.node_id = state.node_id
                elif self._is_discovering and seed.connection.url not in listed_urls:
                    # The node may have moved to another URL.
                    seed.node_id = ""
            for status in outcome.status.members:
                matches = [
                    m
                    for m in members
                    if status.node_id == m.node_id or status.url == m.connection.url
                ]
                if not matches and self._is_discovering and self._is_url_allowed(status.url):
                    known = others.pop(status.url, None)
                    matches = [known or self._create_member(status.url)]
                    members += matches
                for member in matches:
                    member.node_id, member.zone = status.node_id, status.zone
                    member.is_listed = True
            if is_current:
                self._discovered_ids = {member.node_id for member in members}
            else:
                members += others.values()
                others = {}
            self.members, self._has_member_list = members, True
            self._has_discovered_members |= is_current
            removed = list(others.values())
            if self._is_discovering:
                for node in outcome.status.index_nodes:
                    node.is_ready &= self._is_url_allowed(node.url)
                removed += self._index_nodes.update_members(
                    outcome.status, self._create_member, requested_at
                )
        for member in removed:
            member.connection.close()

    def _is_url_allowed(self, url: str) -> bool:
        """Nodes behind a TLS proxy advertise http URLs, which must not get the key or the rows."""
        return not self._is_tls_required or urlsplit(url).scheme == "https"

    def _create_connection(self, url: str) -> Connection:
        connection = Connection(url, self._credentials, self._binding)
        self._connections.add(connection)
        return connection

    def _create_member(self, url: str) -> Member:
        connection = self._create_connection(url)
        connection.send_ping()
        return Member(connection, is_seed=False)


def _close_streams(connections: Iterable[Connection]) -> None:
    for connection in connections:
        connection.close_stream()


_clusters: weakref.WeakSet[Cluster] = weakref.WeakSet()


def stop_all_streams() -> None:
    """End the streams of all clusters, and wait for their threads. No call may be running."""
    while True:
        open_clusters = [cluster for cluster in list(_clusters) if cluster.close_streams()]
        if not open_clusters and not is_any_stream_thread_running():
            return
        time.sleep(_THREAD_POLL_INTERVAL_SECONDS)


def _reset_inherited_clusters() -> None:
    for cluster in list(_clusters):
        cluster.reset_after_fork()


register_child_handler(_reset_inherited_clusters)
