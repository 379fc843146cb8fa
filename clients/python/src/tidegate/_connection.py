"""One multiplexed gRPC stream to one node.

A request gets exactly one attempt. If the transport fails, the error is `UNAVAILABLE` when the
request was certainly not sent and `OUTCOME_UNKNOWN` otherwise. The stream is opened on demand by a
thread that then reads its responses.
"""

import threading
import time
from collections import deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from typing import TypeAlias
from urllib.parse import urlsplit

import grpc

from tidegate import _messages_pb2 as messages
from tidegate._errors import ErrorCode, TidegateError, convert_error, create_argument_error

_MULTIPLEX_METHOD = "/tidegate.v1.Tidegate/Multiplex"
_ERROR_METADATA_KEY = "tidegate-error-bin"
_MAX_FRAME_BYTES = 256 << 10
_CONNECT_TIMEOUT_SECONDS = 3.0
_CHANNEL_OPTIONS = (
    ("grpc.max_receive_message_length", -1),
    ("grpc.keepalive_time_ms", 5000),
    ("grpc.keepalive_timeout_ms", 5000),
    ("grpc.http2.max_pings_without_data", 0),
    # Each stream has a new channel, which must not inherit the backoff of an earlier one.
    ("grpc.use_local_subchannel_pool", 1),
    ("grpc.enable_retries", 0),
)

Outcome: TypeAlias = messages.Response | TidegateError


@dataclass(frozen=True)
class Credentials:
    """The API key, and the certificate authority of https URLs as PEM."""

    api_key: str | None = field(default=None, repr=False)
    ca_certificate_pem: bytes | None = field(default=None, repr=False)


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
        self._condition = threading.Condition()
        self._queue: deque[tuple[int, bytes]] = deque()
        self._callbacks: dict[int, Callable[[Outcome], None]] = {}
        self._channel: grpc.Channel | None = None
        self._is_closed = False

    def send_request(self, id: int, frame: bytes, callback: Callable[[Outcome], None]) -> None:
        """Enqueue an encoded frame with the one request `id`. Any thread may run `callback`."""
        with self._condition:
            if not self._is_closed:
                self._callbacks[id] = callback
                self._enqueue_frame(id, frame)
                return
        callback(TidegateError(ErrorCode.UNAVAILABLE, f"the connection to {self.url} is closed"))

    def send_ping(self) -> None:
        """Ask the node for its state, connecting if necessary."""
        with self._condition:
            if not self._queue and not self._is_closed:
                self._enqueue_frame(0, b"")

    def cancel_request(self, id: int) -> None:
        """Forget the request `id`. It is not sent if it is still queued."""
        with self._condition:
            self._callbacks.pop(id, None)
            self._queue = deque(entry for entry in self._queue if entry[0] != id)

    def count_pending_requests(self) -> int:
        """Return the number of requests that await a response."""
        return len(self._callbacks)

    def close(self) -> None:
        """Close the stream. Pending requests fail."""
        with self._condition:
            self._is_closed = True
            channel = self._channel
        if channel is not None:
            channel.close()

    def _enqueue_frame(self, id: int, frame: bytes) -> None:
        self._queue.append((id, frame))
        if self._channel is None:
            self._channel = self._open_channel()
            threading.Thread(
                target=self._run_stream, args=(self._channel,), name="tidegate", daemon=True
            ).start()
        self._condition.notify_all()

    def _open_channel(self) -> grpc.Channel:
        parts = urlsplit(self.url)
        if parts.scheme == "http":
            target = parts.netloc if parts.port else f"{parts.netloc}:80"
            return grpc.insecure_channel(target, _CHANNEL_OPTIONS)
        tls = grpc.ssl_channel_credentials(self._credentials.ca_certificate_pem)
        return grpc.secure_channel(parts.netloc, tls, _CHANNEL_OPTIONS)

    def _generate_frames(self, channel: grpc.Channel) -> Iterator[bytes]:
        """Yield the queued requests, once the node has answered, until `channel` is replaced."""
        yield b""
        while True:
            with self._condition:
                while self._channel is channel and not (self._queue and self.state is not None):
                    self._condition.wait()
                if self._channel is not channel:
                    return
                # Concatenated protobuf messages decode as one, with their requests joined.
                frames = [self._queue.popleft()[1]]
                byte_count = len(frames[0])
                while self._queue and byte_count + len(self._queue[0][1]) <= _MAX_FRAME_BYTES:
                    frames.append(self._queue.popleft()[1])
                    byte_count += len(frames[-1])
                if self.unanswered_since is None:
                    self.unanswered_since = time.monotonic()
            yield b"".join(frames)

    def _run_stream(self, channel: grpc.Channel) -> None:
        api_key = self._credentials.api_key
        metadata = (("authorization", f"Bearer {api_key}"),) if api_key else ()
        connect_timer = threading.Timer(_CONNECT_TIMEOUT_SECONDS, channel.close)
        connect_timer.daemon = True
        connect_timer.start()
        cause, refusal = "the stream was closed", None
        try:
            multiplex: grpc.StreamStreamMultiCallable[bytes, messages.ResponseFrame]
            multiplex = channel.stream_stream(
                _MULTIPLEX_METHOD, response_deserializer=messages.ResponseFrame.FromString
            )
            for frame in multiplex(self._generate_frames(channel), metadata=metadata):
                if self.state is None:
                    connect_timer.cancel()
                self._dispatch_frame(frame)
        except grpc.RpcError as error:
            cause = error.details() or cause
            if "CERTIFICATE_VERIFY_FAILED" in cause:
                cause += "; set tls_ca or TIDEGATE_TLS_CA to the cluster's certificate authority"
            for key, value in error.trailing_metadata() or ():  # type: ignore[misc]
                if key == _ERROR_METADATA_KEY:  # type: ignore[has-type]
                    refusal = messages.Error.FromString(value)  # type: ignore[has-type]
        except ValueError as error:
            # gRPC raises this if the channel was closed before the call began.
            cause = str(error)
        finally:
            connect_timer.cancel()
            self._fail_requests(cause, refusal)
            channel.close()

    def _dispatch_frame(self, frame: messages.ResponseFrame) -> None:
        with self._condition:
            if self.state is None:
                self._condition.notify_all()
            self.received_at, self.unanswered_since = time.monotonic(), None
            self.state = frame.state
            answers = [(self._callbacks.pop(item.id, None), item) for item in frame.responses]
        for callback, response in answers:
            if callback is not None:
                callback(response)

    def _fail_requests(self, cause: str, refusal: messages.Error | None) -> None:
        with self._condition:
            unsent_ids = {id for id, _ in self._queue}
            callbacks, self._callbacks = self._callbacks, {}
            self._queue.clear()
            self._channel, self.state, self.unanswered_since = None, None, None
            self._condition.notify_all()
        for id, callback in callbacks.items():
            if id not in unsent_ids:
                message = f"lost the connection to {self.url}: {cause}"
                callback(TidegateError(ErrorCode.OUTCOME_UNKNOWN, message))
            elif refusal is not None:
                callback(convert_error(refusal))
            else:
                message = f"cannot connect to {self.url}: {cause}"
                callback(TidegateError(ErrorCode.UNAVAILABLE, message))
