"""The index nodes that get a client's searches, by the rules of crates/client/src/subset."""

import random
from collections.abc import Callable, Sequence
from dataclasses import dataclass

from tidegate import _messages_pb2 as messages
from tidegate._placement import Placement
from tidegate._routing import Member

_MAX_COPY_COUNT = 3
"""Fewer than in the Rust client, because each connection has its own threads."""
_MAX_NODE_COUNT = 16
_MIN_SEARCH_COUNT = 100
"""A placement is about as large as this many searches, so fewer do not fetch it."""
_FETCH_RETRY_INTERVAL_SECONDS = 5.0
_MAX_COLLECTION_COUNT = 4096
_MIN_DIFFERENCE_RATIO = 1.5
_MIN_DIFFERENCE_FRACTION = 0.15
_MIN_DIFFERENCE_RATE = 100
_MAX_MOVE_PROBABILITY = 0.6
_THROTTLED_BUSY_PERCENT = 60


@dataclass
class _Collection:
    search_count: int = 0
    next_fetch_time: float = 0.0
    placement: Placement | None = None


class IndexNodes:
    """A few copies of each shard, and the placements that say which shard a search needs."""

    def __init__(self) -> None:
        self.members: list[Member] = []
        self._copies: dict[int | None, list[Member]] = {}
        """By shard, or all under `None` while the client does not route by shard."""
        self._layout = 0
        self._shard_count = 0
        self._collections: dict[str, _Collection] = {}
        self._search_count = 0
        self._updated_at = 0.0

    def record_search(self, name: str, now: float) -> bool:
        """Count a search of the collection `name`. Return whether to fetch its placement now."""
        self._search_count += 1
        if not 1 < self._shard_count <= _MAX_NODE_COUNT:
            return False
        if name not in self._collections and len(self._collections) >= _MAX_COLLECTION_COUNT:
            self._collections = {}
        collection = self._collections.setdefault(name, _Collection())
        collection.search_count += 1
        if collection.search_count < _MIN_SEARCH_COUNT or now < collection.next_fetch_time:
            return False
        collection.next_fetch_time = now + _FETCH_RETRY_INTERVAL_SECONDS
        return True

    def record_placement(self, name: str, layout: int, placement: Placement | None) -> None:
        """Store the placement of the collection `name`, which is `None` if that is hashed."""
        if layout == self._layout:
            self._collections[name] = _Collection(0, float("inf"), placement)

    def find_shard(self, name: str, vector: bytes) -> int | None:
        """Return the likeliest shard of a search, if that is known."""
        collection = self._collections.get(name)
        placement = collection.placement if collection else None
        return placement.find_shard(vector) if placement else None

    def list_copies(self, shard: int | None) -> list[Member]:
        """Return the members that are preferred for `shard`."""
        return self._copies.get(shard, [])

    def update_members(
        self, status: messages.StatusResponse, create_member: Callable[[str], Member], now: float
    ) -> list[Member]:
        """Select the members among the ready nodes of `status`, and return the dropped ones."""
        if status.active_layout != self._layout:
            self._layout, self._collections = status.active_layout, {}
        ready = [node for node in status.index_nodes if node.is_ready]
        shards = {shard for node in ready for shard in node.shards}
        self._shard_count = len(shards)
        groups: dict[int | None, list[messages.IndexNodeStatus]] = {None: ready}
        if shards and any(collection.placement for collection in self._collections.values()):
            groups = {shard: [node for node in ready if shard in node.shards] for shard in shards}
        copy_count = max(1, min(_MAX_COPY_COUNT, _MAX_NODE_COUNT // len(groups)))
        rate = self._search_count / max(now - self._updated_at, 1.0) / (copy_count * len(groups))
        self._search_count, self._updated_at = 0, now

        previous = {member.connection.url: member for member in self.members}
        selected: dict[str, Member] = {}
        copies = {}
        for shard, nodes in groups.items():
            used_urls = {member.connection.url for member in self._copies.get(shard, self.members)}
            urls = select_copies(nodes, used_urls, copy_count, rate)
            for url in urls:
                selected[url] = selected.get(url) or previous.pop(url, None) or create_member(url)
            copies[shard] = [selected[url] for url in urls]
        self._copies, self.members = copies, list(selected.values())
        return list(previous.values())


def select_copies(
    nodes: Sequence[messages.IndexNodeStatus], used_urls: set[str], count: int, rate: float
) -> list[str]:
    """Return the URLs of up to `count` of `nodes`, each of which gets `rate` searches a second.

    It keeps `used_urls`, but may exchange a busy one for a random node with fewer searches.
    """
    nodes = sorted(nodes, key=lambda node: (node.url not in used_urls, random.random()))
    selected = nodes[:count]
    for index, (source, target) in enumerate(zip(nodes[:count], nodes[count:], strict=False)):
        load = source.reads_per_second
        difference = load - target.reads_per_second
        thresholds = (_MIN_DIFFERENCE_RATIO * rate, _MIN_DIFFERENCE_FRACTION * load)
        if (
            difference > max(_MIN_DIFFERENCE_RATE, *thresholds)
            and target.busy_percent <= max(source.busy_percent, _THROTTLED_BUSY_PERCENT)
            and random.random() < _MAX_MOVE_PROBABILITY * difference / load
        ):
            selected[index] = target
    return [node.url for node in selected]
