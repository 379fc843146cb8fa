"""One multiplexed gRPC stream to one node.

A request gets exactly one attempt. If the transport fails, the error is `UNAVAILABLE` when the
request was certainly not sent and `OUTCOME_UNKNOWN` otherwise. The stream is opened on demand by a
thread that then reads its responses. No request is sent before the node has shown that it belongs
to the expected cluster.
"""

import _thread
import sys
import threading
import time
import traceback
from collections import deque
from collections.abc import Callable
from typing import TypeAlias
from urllib.parse import urlsplit

from tidegate import _messages_pb2 as messages
from tidegate._binding import ClusterBinding
from tidegate._download import Download, find_incomplete_response
from tidegate._errors import ErrorCode, TidegateError, convert_error, create_argument_error
from tidegate._round_trip import RoundTripMeter
from tidegate._stream import Credentials, Stream, StreamError
from tidegate._upload import Upload

_MAX_FRAME_BYTES = 256 << 10
_MAX_IN_FLIGHT_BYTES = 32 << 20
"""The limit in crates/server/src/grpc/multiplex.rs."""
_ABANDONED_DOWNLOAD_SECONDS = 0.1
"""A response that nobody awaits may occupy the link for this long."""

Outcome: TypeAlias = messages.Response | TidegateError


class Connection:
    """A stream to the node at `url`.

    Attributes:
        state: The node's last reported state, or `None` while disconnected.
        received_at: When `state` arrived.
        unanswered_since: When the first frame after the node's last one was sent.
        round_trip: The distance to the node of the current stream.
        foreign_cluster_id: The other cluster that the last attempt to connect has found at `url`.
        connect_error: Why the last attempt to connect failed, or `None` if it succeeded.
        download: The large response that is arriving.
        upload: The progress of the requests on the current stream.
        bulk_connection: A second connection to the node, once it has had a large write.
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
        self.round_trip = RoundTripMeter()
        self.foreign_cluster_id: int | None = None
        self.connect_error: TidegateError | None = None
        self.download: Download | None = None
        self.upload = Upload()
        self.bulk_connection: Connection | None = None
        self._credentials = credentials
        self._binding = binding or ClusterBinding()
        self._peer_cluster_id: int | None = None
        self._lock = threading.Lock()
        self._queue: deque[tuple[int, bytes]] = deque()
        self._callbacks: dict[int, Callable[[Outcome], None]] = {}
        self._write_ids: set[int] = set()
        self._abandoned_write_ids: set[int] = set()
        self._unanswered_bytes: dict[int, int] = {}
        """The size of each unanswered write that began a sent frame, as a large one does."""
        self._requirements: dict[int, tuple[int, str | None]] = {}
        """The required version and node id of each request that was queued before `state`."""
        self._stream: Stream | None = None
        self._is_closed = False

    def send_request(
        self,
        id: int,
        frame: bytes,
        callback: Callable[[Outcome], None],
        *,
        is_write: bool = False,
        required_version: int = 0,
        required_node_id: str | None = None,
    ) -> None:
        """Enqueue an encoded frame with the one request `id`. Any thread may run `callback`."""
        with self._lock:
            if self._is_closed:
                message = f"the connection to {self.url} is closed"
                error = TidegateError(ErrorCode.UNAVAILABLE, message)
            elif refusal := self._check_requirements(required_version, required_node_id):
                error = refusal
            elif (start_error := self._start_stream()) is not None:
                error = start_error
            else:
                if self.state is None:
                    self._requirements[id] = required_version, required_node_id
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
            self._remove_request(id)

    def cancel_unsent_request(self, id: int) -> bool:
        """Forget the request `id` if it is still queued, and return whether it was."""
        with self._lock:
            if is_queued := any(entry[0] == id for entry in self._queue):
                self._remove_request(id)
            return is_queued

    def has_abandoned_write(self) -> bool:
        """Return whether a write was cancelled after it was sent, and has no response yet."""
        return bool(self._abandoned_write_ids)

    def is_at_stream_limit(self) -> bool:
        """Return whether the node may have stopped reading until it has answered a write."""
        with self._lock:
            return sum(self._unanswered_bytes.values()) >= _MAX_IN_FLIGHT_BYTES

    def _remove_request(self, id: int) -> None:
        if id in self._write_ids and all(entry[0] != id for entry in self._queue):
            self._abandoned_write_ids.add(id)
        self._callbacks.pop(id, None)
        self._write_ids.discard(id)
        self._requirements.pop(id, None)
        self._queue = deque(entry for entry in self._queue if entry[0] != id)

    def estimate_upload_seconds(self, id: int) -> float:
        """Return the time until the request `id` has arrived, at the rate of the last upload."""
        with self._lock:
            unsent_bytes = sum(len(frame) for other_id, frame in self._queue if other_id <= id)
        return self.upload.estimate_remaining_seconds(unsent_bytes)

    def count_pending_requests(self) -> int:
        """Return the number of requests that await a response."""
        return len(self._callbacks)

    def close(self) -> None:
        """Close the stream. Pending requests fail."""
        with self._lock:
            self._is_closed = True
            self.close_stream()
        if self.bulk_connection is not None:
            self.bulk_connection.close()

    def open_bulk_connection(self, create_connection: Callable[[str], "Connection"]) -> None:
        """Set `bulk_connection`, unless it exists or this connection is closed."""
        with self._lock:
            if self.bulk_connection is None and not self._is_closed:
                self.bulk_connection = create_connection(self.url)

    def has_stream(self) -> bool:
        """Return whether a stream has been started and has not ended."""
        return self._stream is not None

    def close_stream(self) -> None:
        """End the current stream. A finalizer may call this on any thread, so it takes no lock."""
        if (stream := self._stream) is not None:
            stream.close()

    def _start_stream(self) -> TidegateError | None:
        """Start a stream unless one is running, and return the error if that fails."""
        if self._stream is None:
            stream = Stream(self.url, self._credentials)
            try:
                # `Thread.start` waits for the thread. Under gevent that runs other greenlets,
                # which would block the process on the locks that the caller holds.
                _thread.start_new_thread(self._run_stream, (stream,))
            except (RuntimeError, MemoryError) as error:
                return self._create_connect_error(repr(error))
            self._stream = stream
        return None

    def _create_connect_error(self, cause: str) -> TidegateError:
        return TidegateError(ErrorCode.UNAVAILABLE, f"cannot connect to {self.url}: {cause}")

    def _check_requirements(self, version: int, node_id: str | None) -> TidegateError | None:
        """Return an error if the connected node is known to be another one or too old."""
        if (state := self.state) is None:
            return None
        if node_id not in (None, state.node_id):
            message = f"{self.url} now leads to node {state.node_id}, not to {node_id}"
            return TidegateError(ErrorCode.UNAVAILABLE, message)
        if version > state.max_cluster_version:
            return TidegateError(
                ErrorCode.FAILED_PRECONDITION,
                f"the request requires cluster version {version}, but {self.url} supports only "
                f"version {state.max_cluster_version}; upgrade the cluster",
            )
        return None

    def _enqueue_frame(self, id: int, frame: bytes) -> None:
        self._queue.append((id, frame))
        if len(self._queue) == 1 and self._stream is not None:
            self._stream.wake_thread()

    def _take_frame(self) -> bytes | None:
        """Dequeue the next requests, once the node has answered."""
        with self._lock:
            if not self._queue or self.state is None:
                return None
            # The binding may have changed since the last frame.
            self._binding.check_node(self._peer_cluster_id)
            # Concatenated protobuf messages decode as one, with their requests joined.
            id, frame = self._queue.popleft()
            frames, byte_count = [frame], len(frame)
            if id in self._write_ids:
                self._unanswered_bytes[id] = byte_count
            while self._queue and byte_count + len(self._queue[0][1]) <= _MAX_FRAME_BYTES:
                frames.append(self._queue.popleft()[1])
                byte_count += len(frames[-1])
            now, is_answered = time.monotonic(), self.unanswered_since is None
            # The requests of this frame have callbacks too.
            is_idle = is_answered and len(self._callbacks) <= len(frames) - frames.count(b"")
            self.round_trip.record_frame(now, is_idle=is_idle)
            if is_answered:
                self.unanswered_since = now
            self.upload.record_frame(byte_count)
        return b"".join(frames)

    def _run_stream(self, stream: Stream) -> None:
        with self._lock:
            if self._stream is not stream:
                # The exception of a signal handler has interrupted `_start_stream`.
                return
        cause, refusal = "the stream was closed", None
        try:
            for message in stream.exchange_messages(self._take_frame, self._record_partial_frame):
                frame = messages.ResponseFrame.FromString(message)
                if frame.HasField("received_bytes"):
                    # It is no answer, because other requests should avoid this connection.
                    self.upload.record_report(frame.received_bytes, time.monotonic())
                    continue
                self._identify_node(frame.state)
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

    def _identify_node(self, state: messages.NodeState) -> None:
        """Raise `StreamError` if the node must not be used."""
        if not state.max_cluster_version:
            # It would ignore fields of a write, or give them another meaning.
            raise StreamError("the node's release is before 0.3.0; upgrade the cluster")
        self._peer_cluster_id = state.cluster_id if state.HasField("cluster_id") else None
        self._binding.record_report(self.url, self._peer_cluster_id)
        self._binding.check_node(self._peer_cluster_id)

    def _dispatch_frame(self, frame: messages.ResponseFrame) -> None:
        with self._lock:
            self.received_at, self.unanswered_since = time.monotonic(), None
            self.round_trip.record_answer(self.received_at)
            self.state, self.foreign_cluster_id = frame.state, None
            self.connect_error, self.download = None, None
            outcomes: list[tuple[int, Outcome]] = [(item.id, item) for item in frame.responses]
            while self._requirements:
                id, requirements = self._requirements.popitem()
                if error := self._check_requirements(*requirements):
                    self._queue = deque(entry for entry in self._queue if entry[0] != id)
                    outcomes.append((id, error))
            self._write_ids.difference_update(id for id, _ in outcomes)
            self._abandoned_write_ids.difference_update(id for id, _ in outcomes)
            for id, _ in outcomes:
                self._unanswered_bytes.pop(id, None)
            answers = [(self._callbacks.pop(id, None), outcome) for id, outcome in outcomes]
        for callback, response in answers:
            if callback is not None:
                callback(response)

    def _fail_requests(self, cause: str, refusal: messages.Error | None) -> None:
        def create_unsent_error() -> TidegateError:
            return self._create_connect_error(cause) if refusal is None else convert_error(refusal)

        with self._lock:
            unsent_ids = {id for id, _ in self._queue}
            callbacks, self._callbacks = self._callbacks, {}
            self._queue.clear()
            self._write_ids.clear()
            self._abandoned_write_ids.clear()
            self._unanswered_bytes.clear()
            self._requirements.clear()
            self.download, self.upload = None, Upload()
            if self.state is None:
                self.connect_error = create_unsent_error()
            self.foreign_cluster_id = self._peer_cluster_id if self.state is None else None
            self._peer_cluster_id = None
            self._stream, self.state, self.unanswered_since = None, None, None
            self.round_trip = RoundTripMeter()
        for id, callback in callbacks.items():
            if id not in unsent_ids:
                message = f"lost the connection to {self.url}: {cause}"
                callback(TidegateError(ErrorCode.OUTCOME_UNKNOWN, message))
            else:
                callback(create_unsent_error())


def is_any_stream_thread_running() -> bool:
    """Return whether the thread of any stream has Python code left to run, even after its end."""
    return any(
        frame.f_code is Connection._run_stream.__code__
        for innermost_frame in sys._current_frames().values()
        for frame, _ in traceback.walk_stack(innermost_frame)
    )
