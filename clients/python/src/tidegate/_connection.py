"""One multiplexed gRPC stream to one node.

A request gets exactly one attempt. If the transport fails, the error is `UNAVAILABLE` when the
request was certainly not sent and `OUTCOME_UNKNOWN` otherwise. The stream is opened on demand by a
thread that then reads its responses.
"""

import threading
import time
from collections import deque
from collections.abc import Callable
from typing import TypeAlias
from urllib.parse import urlsplit

from tidegate import _messages_pb2 as messages
from tidegate._errors import ErrorCode, TidegateError, convert_error, create_argument_error
from tidegate._stream import Credentials, Stream, StreamError

_MAX_FRAME_BYTES = 256 << 10

Outcome: TypeAlias = messages.Response | TidegateError


class Connection:
    """A stream to the node at `url`.

    Attributes:
        state: The node's last reported state, or `None` while disconnected.
        received_at: When `state` arrived.
        unanswered_since: When the first frame after the node's last one was sent.
    """

    def __init__(self, url: str, credentials: Credentials) -> None:
        parts = urlsplit(url)
        if parts.scheme not in ("http", "https") or not parts.netloc:
            raise create_argument_error(
                f"url must have the form http://HOST:PORT or https://HOST:PORT, got {url!r}"
            )
        self.url = url.rstrip("/")
        self.state: messages.NodeState | None = None
        self.received_at = 0.0
        self.unanswered_since: float | None = None
        self._credentials = credentials
        self._lock = threading.Lock()
        self._queue: deque[tuple[int, bytes]] = deque()
        self._callbacks: dict[int, Callable[[Outcome], None]] = {}
        self._stream: Stream | None = None
        self._is_closed = False

    def send_request(self, id: int, frame: bytes, callback: Callable[[Outcome], None]) -> None:
        """Enqueue an encoded frame with the one request `id`. Any thread may run `callback`."""
        with self._lock:
            if not self._is_closed:
                self._callbacks[id] = callback
                self._enqueue_frame(id, frame)
                return
        callback(TidegateError(ErrorCode.UNAVAILABLE, f"the connection to {self.url} is closed"))

    def send_ping(self) -> None:
        """Ask the node for its state, connecting if necessary."""
        with self._lock:
            if not self._queue and not self._is_closed:
                self._enqueue_frame(0, b"")

    def cancel_request(self, id: int) -> None:
        """Forget the request `id`. It is not sent if it is still queued."""
        with self._lock:
            self._callbacks.pop(id, None)
            self._queue = deque(entry for entry in self._queue if entry[0] != id)

    def count_pending_requests(self) -> int:
        """Return the number of requests that await a response."""
        return len(self._callbacks)

    def close(self) -> None:
        """Close the stream. Pending requests fail."""
        with self._lock:
            self._is_closed = True
            if self._stream is not None:
                self._stream.close()

    def _enqueue_frame(self, id: int, frame: bytes) -> None:
        self._queue.append((id, frame))
        if self._stream is None:
            self._stream = Stream(self.url, self._credentials)
            threading.Thread(
                target=self._run_stream, args=(self._stream,), name="tidegate", daemon=True
            ).start()
        elif len(self._queue) == 1:
            self._stream.wake_thread()

    def _take_frame(self) -> bytes | None:
        """Dequeue the next requests, once the node has answered."""
        with self._lock:
            if not self._queue or self.state is None:
                return None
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
            for message in stream.exchange_messages(self._take_frame):
                self._dispatch_frame(messages.ResponseFrame.FromString(message))
        except StreamError as error:
            cause = str(error)
            refusal = messages.Error.FromString(error.refusal) if error.refusal else None
        finally:
            self._fail_requests(cause, refusal)

    def _dispatch_frame(self, frame: messages.ResponseFrame) -> None:
        with self._lock:
            self.received_at, self.unanswered_since = time.monotonic(), None
            self.state = frame.state
            answers = [(self._callbacks.pop(item.id, None), item) for item in frame.responses]
        for callback, response in answers:
            if callback is not None:
                callback(response)

    def _fail_requests(self, cause: str, refusal: messages.Error | None) -> None:
        with self._lock:
            unsent_ids = {id for id, _ in self._queue}
            callbacks, self._callbacks = self._callbacks, {}
            self._queue.clear()
            self._stream, self.state, self.unanswered_since = None, None, None
        for id, callback in callbacks.items():
            if id not in unsent_ids:
                message = f"lost the connection to {self.url}: {cause}"
                callback(TidegateError(ErrorCode.OUTCOME_UNKNOWN, message))
            elif refusal is not None:
                callback(convert_error(refusal))
            else:
                message = f"cannot connect to {self.url}: {cause}"
                callback(TidegateError(ErrorCode.UNAVAILABLE, message))
