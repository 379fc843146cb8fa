"""One multiplexed gRPC stream to one node.

A request gets exactly one attempt. If the transport fails, the error is `UNAVAILABLE` when the
request was certainly not sent and `OUTCOME_UNKNOWN` otherwise. The stream is opened on demand by a
thread that then reads its responses. No request is sent before the node has shown that it belongs
to the expected cluster.
"""

import threading
import time
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from typing import TypeAlias
from urllib.parse import urlsplit

from tidegate import _messages_pb2 as messages
from tidegate._binding import ClusterBinding
from tidegate._download import Download, find_incomplete_response
from tidegate._errors import ErrorCode, TidegateError, convert_error, create_argument_error
from tidegate._stream import Credentials, Stream, StreamError

_MAX_FRAME_BYTES = 256 << 10
_ABANDONED_DOWNLOAD_SECONDS = 0.1
"""A response that nobody awaits may occupy the link for this long."""
_STATUS_FRAME = messages.RequestFrame(requests=[{"status": {}}]).SerializeToString()

Outcome: TypeAlias = messages.Response | TidegateError


@dataclass
class _Peer:
    """What the frames of one stream have shown about its node."""

    cluster_id: int | None = None
    max_cluster_version: int | None = None
    """`None` until it is known. Before release 0.3, the cluster's version in the node's status."""
    is_status_due: bool = False
    frame_count: int = 0

    def record_frame(self, frame: messages.ResponseFrame) -> None:
        if frame.state.max_cluster_version:
            self.max_cluster_version = frame.state.max_cluster_version
            self.cluster_id = frame.state.cluster_id if frame.state.HasField("cluster_id") else None
            return
        for status in (item.status for item in frame.responses if item.HasField("status")):
            self.max_cluster_version = status.cluster_version or 1
            self.cluster_id = int(status.cluster_id, 16) if status.cluster_id else self.cluster_id
        self.frame_count += 1
        self.is_status_due |= self.frame_count == 1 and self.max_cluster_version is None


class Connection:
    """A stream to the node at `url`.

    Attributes:
        state: The node's last reported state, or `None` while disconnected.
        received_at: When `state` arrived.
        unanswered_since: When the first frame after the node's last one was sent.
        foreign_cluster_id: The other cluster that the last attempt to connect has found at `url`.
        connect_error: Why the last attempt to connect failed, or `None` if it succeeded.
        download: The large response that is arriving.
    """

    def __init__(
        self, url: str, credentials: Credentials, binding: ClusterBinding | None = None
    ) -> None:
        parts = urlsplit(url)
        if parts.scheme not in ("http", "https") or not parts.netloc:
            raise create_argument_error(
                f"url must have the form http://HOST:PORT or https://HOST:PORT, got {url!r}"
            )
        self.url = url.rstrip("/")
        self.state: messages.NodeState | None = None
        self.received_at = 0.0
        self.unanswered_since: float | None = None
        self.foreign_cluster_id: int | None = None
        self.connect_error: TidegateError | None = None
        self.download: Download | None = None
        self._credentials = credentials
        self._binding = binding or ClusterBinding()
        self._peer = _Peer()
        self._lock = threading.Lock()
        self._queue: deque[tuple[int, bytes]] = deque()
        self._callbacks: dict[int, Callable[[Outcome], None]] = {}
        self._version_2_ids: set[int] = set()
        self._write_ids: set[int] = set()
        self._stream: Stream | None = None
        self._is_closed = False

    def send_request(
        self,
        id: int,
        frame: bytes,
        callback: Callable[[Outcome], None],
        *,
        needs_version_2: bool = False,
        is_write: bool = False,
    ) -> None:
        """Enqueue an encoded frame with the one request `id`. Any thread may run `callback`."""
        with self._lock:
            if self._is_closed:
                message = f"the connection to {self.url} is closed"
                error = TidegateError(ErrorCode.UNAVAILABLE, message)
            elif needs_version_2 and self.state and self._peer.max_cluster_version == 1:
                error = self._create_version_error()
            elif (start_error := self._start_stream()) is not None:
                error = start_error
            else:
                if needs_version_2:
                    self._version_2_ids.add(id)
                if is_write:
                    self._write_ids.add(id)
                self._callbacks[id] = callback
                self._enqueue_frame(id, frame)
                return
        callback(error)

    def send_ping(self) -> None:
        """Ask the node for its state, connecting if necessary."""
        with self._lock:
            if self._queue and self.state and self.unanswered_since is None:
                # A node that pauses during an upload keeps later frames from being sent.
                self.unanswered_since = time.monotonic()
            if not self._queue and not self._is_closed and self._start_stream() is None:
                self._enqueue_frame(0, b"")

    def cancel_request(self, id: int) -> None:
        """Forget the request `id`. It is not sent if it is still queued."""
        with self._lock:
            self._callbacks.pop(id, None)
            self._write_ids.discard(id)
            self._queue = deque(entry for entry in self._queue if entry[0] != id)

    def count_pending_requests(self) -> int:
        """Return the number of requests that await a response."""
        return len(self._callbacks)

    def close(self) -> None:
        """Close the stream. Pending requests fail."""
        with self._lock:
            self._is_closed = True
            self.close_stream()

    def close_stream(self) -> None:
        """End the current stream. A finalizer may call this on any thread, so it takes no lock."""
        if (stream := self._stream) is not None:
            stream.close()

    def _start_stream(self) -> TidegateError | None:
        """Start a stream unless one is running, and return the error if that fails."""
        if self._stream is None:
            stream = Stream(self.url, self._credentials)
            thread = threading.Thread(
                target=self._run_stream, args=(stream,), name="tidegate", daemon=True
            )
            # An interrupt during `start` leaves the thread running.
            self._stream = stream
            try:
                thread.start()
            except (RuntimeError, MemoryError) as error:
                self._stream = None
                return self._create_connect_error(repr(error))
        return None

    def _create_connect_error(self, cause: str) -> TidegateError:
        return TidegateError(ErrorCode.UNAVAILABLE, f"cannot connect to {self.url}: {cause}")

    def _enqueue_frame(self, id: int, frame: bytes) -> None:
        self._queue.append((id, frame))
        if len(self._queue) == 1 and self._stream is not None:
            self._stream.wake_thread()

    def _take_frame(self) -> bytes | None:
        """Dequeue the next requests, once the node has answered."""
        with self._lock:
            if self._peer.is_status_due:
                self._peer.is_status_due = False
                return _STATUS_FRAME
            if not self._queue or self.state is None:
                return None
            # The binding may have changed since the last frame.
            self._binding.check_node(self._peer.cluster_id)
            # Concatenated protobuf messages decode as one, with their requests joined.
            frames = [self._queue.popleft()[1]]
            byte_count = len(frames[0])
            while self._queue and byte_count + len(self._queue[0][1]) <= _MAX_FRAME_BYTES:
                frames.append(self._queue.popleft()[1])
                byte_count += len(frames[-1])
            if self.unanswered_since is None:
                self.unanswered_since = time.monotonic()
        return b"".join(frames)

    def _run_stream(self, stream: Stream) -> None:
        cause, refusal = "the stream was closed", None
        try:
            for message in stream.exchange_messages(self._take_frame, self._record_partial_frame):
                frame = messages.ResponseFrame.FromString(message)
                if self._identify_node(frame):
                    self._dispatch_frame(frame)
        except StreamError as error:
            cause = str(error)
            # Once the node has accepted the stream, its status concerns a frame that was sent.
            if error.refusal and self.state is None:
                refusal = messages.Error.FromString(error.refusal)
        finally:
            self._binding.record_report(self.url, None)
            self._fail_requests(cause, refusal)

    def _record_partial_frame(self, prefix: memoryview) -> None:
        """Update `download`. Only closing the stream stops one. Other reads are then retried."""
        response, now, previous = find_incomplete_response(prefix), time.monotonic(), self.download
        if response is None:
            self.download = None
            return
        id, received_fraction = response
        started_at = previous.started_at if previous and previous.id == id else now
        self.download = Download(started_at, now, id, received_fraction)
        is_abandoned = id not in self._callbacks and not self._write_ids
        if is_abandoned and now - started_at >= _ABANDONED_DOWNLOAD_SECONDS:
            raise StreamError("the client stopped the download of an abandoned response")

    def _identify_node(self, frame: messages.ResponseFrame) -> bool:
        """Return whether the node is known by now. Raise `StreamError` if it must not be used."""
        self._peer.record_frame(frame)
        if self._peer.max_cluster_version is None:
            return False
        self._binding.record_report(self.url, self._peer.cluster_id)
        self._binding.check_node(self._peer.cluster_id)
        return True

    def _dispatch_frame(self, frame: messages.ResponseFrame) -> None:
        with self._lock:
            self.received_at, self.unanswered_since = time.monotonic(), None
            self.state, self.foreign_cluster_id = frame.state, None
            self.connect_error, self.download = None, None
            outcomes: list[tuple[int, Outcome]] = [(item.id, item) for item in frame.responses]
            if self._version_2_ids and self._peer.max_cluster_version == 1:
                self._queue = deque(e for e in self._queue if e[0] not in self._version_2_ids)
                outcomes += [(id, self._create_version_error()) for id in self._version_2_ids]
            self._version_2_ids.clear()
            self._write_ids.difference_update(id for id, _ in outcomes)
            answers = [(self._callbacks.pop(id, None), outcome) for id, outcome in outcomes]
        for callback, response in answers:
            if callback is not None:
                callback(response)

    def _create_version_error(self) -> TidegateError:
        return TidegateError(
            ErrorCode.FAILED_PRECONDITION,
            "a delete with both ids and filter, or by a UUID, a date-time or a large number, "
            f"needs cluster version 2, but {self.url} is at version 1; the request was not sent",
        )

    def _fail_requests(self, cause: str, refusal: messages.Error | None) -> None:
        def create_unsent_error() -> TidegateError:
            return self._create_connect_error(cause) if refusal is None else convert_error(refusal)

        with self._lock:
            unsent_ids = {id for id, _ in self._queue}
            callbacks, self._callbacks = self._callbacks, {}
            self._queue.clear()
            self._version_2_ids.clear()
            self._write_ids.clear()
            self.download = None
            if self.state is None:
                self.connect_error = create_unsent_error()
            self.foreign_cluster_id = self._peer.cluster_id if self.state is None else None
            self._peer = _Peer()
            self._stream, self.state, self.unanswered_since = None, None, None
        for id, callback in callbacks.items():
            if id not in unsent_ids:
                message = f"lost the connection to {self.url}: {cause}"
                callback(TidegateError(ErrorCode.OUTCOME_UNKNOWN, message))
            else:
                callback(create_unsent_error())
