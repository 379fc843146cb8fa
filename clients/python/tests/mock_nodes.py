"""Nodes that are scripted in memory, in place of the client's streams."""

import queue
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field

import pytest

from tidegate import Client
from tidegate import _messages_pb2 as messages
from tidegate._stream import Credentials, StreamError

TIMEOUT_MS = 60_000
URLS = [f"http://node{index}.invalid" for index in range(4)]


@dataclass
class Node:
    node_id: str
    cluster_id: int
    members: dict[str, str]
    writes: list[messages.WriteRequest] = field(default_factory=list)
    failures: list[str] = field(default_factory=list)
    """The error codes of the next requests."""
    max_cluster_version: int = 3
    leader_id: str = ""
    """The default is the first member."""
    watermark: int = 0
    is_ready: bool = True
    is_paused: bool = False
    is_key_refused: bool = False
    may_finish_frame: Callable[[], bool] = lambda: True
    """While it is false, a frame of over 1 MB keeps arriving."""
    aborted_frame_count: int = 0
    on_request: Callable[[messages.Request, messages.Response], None] = lambda *_: None
    """Runs last for each read and write, and may change the response."""

    def answer_frame(self, frame: bytes) -> bytes:
        state = messages.NodeState(
            node_id=self.node_id,
            leader_id=self.leader_id or min(self.members),
            is_ready=self.is_ready,
            watermark=self.watermark,
            cluster_id=self.cluster_id,
            max_cluster_version=self.max_cluster_version,
        )
        answer = messages.ResponseFrame(state=state)
        for request in messages.RequestFrame.FromString(frame).requests:
            response = answer.responses.add(id=request.id)
            if request.HasField("status"):
                response.status.cluster_id = f"{self.cluster_id:016x}"
                response.status.is_ready = self.is_ready
                for node_id, url in self.members.items():
                    response.status.members.add(node_id=node_id, url=url)
            else:
                if request.HasField("count"):
                    response.count.receipt.served_by = self.node_id
                    response.count.receipt.watermark = self.watermark
                else:
                    self.writes.append(request.write)
                    response.write.commit_timestamp = 1
                if self.failures:
                    response.error.code = self.failures.pop(0)
                self.on_request(request, response)
        return answer.SerializeToString()

    def transmit_frame(self, frame: bytes, record_part: Callable[[memoryview], None]) -> None:
        try:
            while len(frame) > 10**6 and not self.may_finish_frame():
                record_part(memoryview(frame)[:1000])
                time.sleep(0.005)
        except StreamError:
            self.aborted_frame_count += 1
            raise


Network = dict[str, Node]


def create_network(monkeypatch: pytest.MonkeyPatch) -> Network:
    """Return the nodes by URL. A stream ends once its node is no longer at its URL."""
    nodes: Network = {}

    class Stream:
        def __init__(self, url: str, _credentials: Credentials) -> None:
            self._url = url
            self._is_open: queue.SimpleQueue[bool] = queue.SimpleQueue()

        def wake_thread(self) -> None:
            self._is_open.put(True)

        def close(self) -> None:
            self._is_open.put(False)

        def exchange_messages(
            self,
            take_message: Callable[[], bytes | None],
            record_partial_message: Callable[[memoryview], None] = lambda _: None,
        ) -> Iterator[bytes]:
            node = nodes.get(self._url)
            if node is not None and node.is_key_refused:
                raise StreamError("key", messages.Error(code="UNAUTHENTICATED").SerializeToString())
            frame: bytes | None = b""
            while frame is not None or self._is_open.get():
                if node is None or node is not nodes.get(self._url):
                    raise StreamError("the node has stopped")
                if frame is not None:
                    answer = node.answer_frame(frame)
                    node.transmit_frame(answer, record_partial_message)
                    if not node.is_paused:
                        yield answer
                frame = take_message()

    monkeypatch.setattr("tidegate._connection.Stream", Stream)
    monkeypatch.setattr("tidegate._cluster._DISCOVERY_INTERVAL_SECONDS", 0.05)
    return nodes


def start_nodes(network: Network, cluster_id: int, urls: list[str]) -> list[Node]:
    members = {f"r{index}": url for index, url in enumerate(urls)}
    network.update({url: Node(node_id, cluster_id, members) for node_id, url in members.items()})
    return [network[url] for url in urls]


def write_until(client: Client, condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_MS / 1000
    while not condition():
        assert time.monotonic() < deadline
        client.create_session().delete("notes", ["a"], timeout_ms=TIMEOUT_MS)
