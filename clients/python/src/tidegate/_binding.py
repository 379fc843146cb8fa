"""Keeps a client's connections to one cluster, like crates/client/src/binding.rs."""

import threading
from collections import Counter
from collections.abc import Iterable
from statistics import multimode

from tidegate._stream import StreamError

_SEED_TIMEOUT_SECONDS = 0.3
"""How long the first answer of a seed waits for those of the other seeds."""


class ClusterBinding:
    """The cluster of most of the seeds that answer, unless `cluster_id` is given."""

    def __init__(self, seed_urls: Iterable[str] = (), cluster_id: int | None = None) -> None:
        self.cluster_id = cluster_id
        self._pending_urls = {url.rstrip("/") for url in seed_urls}
        self._reported_ids: dict[str, int] = {}
        self._condition = threading.Condition()

    def record_report(self, url: str, reported_id: int | None) -> None:
        """Record the cluster of the node at `url`, or `None` if it has none or is unreachable.

        Given an id, it returns once the seeds have selected a cluster or are tied.
        """
        if self.cluster_id is not None:
            return
        with self._condition:
            self._pending_urls.discard(url)
            self._condition.notify_all()
            if reported_id is not None:
                self._reported_ids[url] = reported_id
                self._condition.wait_for(self._is_decided, _SEED_TIMEOUT_SECONDS)
                cluster_ids = multimode(self._reported_ids.values())
                if self.cluster_id is None and len(cluster_ids) == 1:
                    [self.cluster_id] = cluster_ids
                    self._condition.notify_all()

    def _is_decided(self) -> bool:
        seed_count = len(self._pending_urls) + len(self._reported_ids)
        has_majority = 2 * max(Counter(self._reported_ids.values()).values()) > seed_count
        return self.cluster_id is not None or not self._pending_urls or has_majority

    def check_node(self, reported_id: int | None) -> None:
        """Raise `StreamError` if a node that reports `reported_id` must get no request."""
        expected = self.cluster_id
        if expected == reported_id:
            return
        if expected is None:
            raise StreamError(
                f"it belongs to cluster {reported_id:016x}, "
                "and as many of the given URLs belong to another cluster"
            )
        if reported_id is None:
            raise StreamError(f"it has not joined cluster {expected:016x}")
        raise StreamError(
            f"it belongs to cluster {reported_id:016x}, not to cluster {expected:016x}"
        )
