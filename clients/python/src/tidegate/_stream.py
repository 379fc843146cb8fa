"""One bidirectional gRPC call on an HTTP/2 connection of its own.

It uses h2 because grpcio keeps process-wide threads and locks, which can abort a forked child.
"""

import base64
import contextlib
import functools
import os
import selectors
import socket
import ssl
import struct
import threading
import time
import weakref
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from urllib.parse import unquote, urlsplit

from h2 import events
from h2.connection import H2Connection
from h2.exceptions import H2Error
from h2.settings import SettingCodes

from tidegate._fork import register_child_handler

_MULTIPLEX_METHOD = "/tidegate.v1.Tidegate/Multiplex"
_ERROR_METADATA_KEY = b"tidegate-error-bin"
_STREAM_ID = 1
_MESSAGE_HEADER = struct.Struct(">xI")
"""The compression flag, which is never set, and the length."""
_CONNECT_TIMEOUT_SECONDS = 3.0
_KEEPALIVE_SECONDS = 5.0
"""The time without input before a ping, and the timeout of that ping."""
_BYTES_PER_PING = 64 << 10
"""Pings within an upload show that it arrives. The keepalive's ping would queue behind it."""
_WINDOW_BYTES = 16 << 20
_READ_BYTES = 64 << 10
_NOT_READY_ERRORS = (BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError)

_fork_lock = threading.RLock()
"""Held during calls into OpenSSL, so that a child never inherits one of its locks."""
_sockets: weakref.WeakSet[socket.socket] = weakref.WeakSet()


def _close_inherited_sockets() -> None:
    global _fork_lock
    _fork_lock = threading.RLock()
    for inherited_socket in list(_sockets):
        # The parent still uses the connection, so this must send nothing.
        with contextlib.suppress(OSError):
            os.close(inherited_socket.detach())


register_child_handler(_close_inherited_sockets)
if hasattr(os, "register_at_fork"):
    os.register_at_fork(
        before=lambda: _fork_lock.acquire(), after_in_parent=lambda: _fork_lock.release()
    )


@dataclass(frozen=True)
class Credentials:
    """The API key, and the certificate authority of https URLs as PEM."""

    api_key: str | None = field(default=None, repr=False)
    ca_certificate_pem: bytes | None = field(default=None, repr=False)


class StreamError(Exception):
    """Why a stream ended. `refusal` is the encoded `Error` that the node sent, or empty."""

    def __init__(self, cause: str, refusal: bytes = b"") -> None:
        super().__init__(cause)
        self.refusal = refusal


@functools.cache
def _create_tls_context(ca_certificate_pem: bytes | None) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.set_alpn_protocols(["h2"])
    if ca_certificate_pem is None:
        context.load_default_certs()
    else:
        context.load_verify_locations(cadata=ca_certificate_pem.decode("ascii", "ignore"))
    return context


def _check_status(headers: Iterable[tuple[bytes, bytes]]) -> None:
    """Raise `StreamError` if the response headers or trailers end the call."""
    values = dict(headers)
    if (status := values.get(b":status", b"200")) != b"200":
        raise StreamError(f"expected a gRPC response, got HTTP status {unquote(status)}")
    if b"grpc-status" in values:
        # gRPC omits the padding of binary metadata.
        refusal = base64.b64decode(values.get(_ERROR_METADATA_KEY, b"") + b"==")
        raise StreamError(
            unquote(values.get(b"grpc-message") or b"the node ended the stream"), refusal
        )


class Stream:
    """A `Multiplex` call. One thread drives it with `exchange_messages`, and any may wake it."""

    def __init__(self, url: str, credentials: Credentials) -> None:
        self._url = urlsplit(url)
        self._credentials = credentials
        self._is_tls = self._url.scheme == "https"
        self._tls_lock = _fork_lock if self._is_tls else contextlib.nullcontext()
        self._wakeup_sender: socket.socket | None = None
        # A finalizer may call `close` on the thread that holds it.
        self._wakeup_lock = threading.RLock()
        self._is_closed = False
        self._http = H2Connection()
        self._request_body = bytearray()
        self._response_body = bytearray()
        self._unsent_bytes = bytearray()
        self._bytes_until_ping = _BYTES_PER_PING

    def wake_thread(self) -> None:
        """Make `exchange_messages` ask for the next message to send."""
        with self._wakeup_lock, contextlib.suppress(BlockingIOError):
            if self._wakeup_sender is not None:
                self._wakeup_sender.send(b"\0")

    def close(self) -> None:
        """Make `exchange_messages` return."""
        self._is_closed = True
        self.wake_thread()

    def exchange_messages(
        self,
        take_message: Callable[[], bytes | None],
        record_partial_message: Callable[[memoryview], None] = lambda _: None,
    ) -> Iterator[bytes]:
        """Connect, send an empty message and then those of `take_message`, and yield the node's.

        `record_partial_message` gets the start of an incomplete message whenever it has grown.

        Raises:
            StreamError: The connection failed or the node ended the call.
        """
        try:
            with contextlib.ExitStack() as resources:
                self._open_connection(resources)
                self._start_call()
                yield from self._run_event_loop(take_message, record_partial_message)
        except ssl.SSLCertVerificationError as error:
            advice = "set tls_ca or TIDEGATE_TLS_CA to the cluster's certificate authority"
            raise StreamError(f"{error}; {advice}") from None
        except (OSError, ValueError, H2Error) as error:
            raise StreamError(str(error)) from None

    def _open_connection(self, resources: contextlib.ExitStack) -> None:
        def register_socket(new_socket: socket.socket) -> socket.socket:
            resources.enter_context(new_socket).setblocking(False)
            _sockets.add(new_socket)
            return new_socket

        address = self._url.hostname, self._url.port or (443 if self._is_tls else 80)
        self._socket = register_socket(socket.create_connection(address, _CONNECT_TIMEOUT_SECONDS))
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if self._is_tls:
            # The first reads and writes perform the handshake.
            with _fork_lock:
                context = _create_tls_context(self._credentials.ca_certificate_pem)
                self._socket = register_socket(
                    context.wrap_socket(
                        self._socket, server_hostname=address[0], do_handshake_on_connect=False
                    )
                )
        self._wakeup_receiver, sender = map(register_socket, socket.socketpair())
        self._set_wakeup_sender(sender)
        resources.callback(self._set_wakeup_sender, None)
        self._selector = resources.enter_context(selectors.DefaultSelector())
        self._selector.register(self._socket, selectors.EVENT_READ)
        self._selector.register(self._wakeup_receiver, selectors.EVENT_READ)

    def _set_wakeup_sender(self, sender: socket.socket | None) -> None:
        with self._wakeup_lock:
            self._wakeup_sender = sender

    def _start_call(self) -> None:
        self._http.initiate_connection()
        self._http.update_settings(
            {SettingCodes.INITIAL_WINDOW_SIZE: _WINDOW_BYTES, SettingCodes.ENABLE_PUSH: 0}
        )
        self._http.increment_flow_control_window(_WINDOW_BYTES)
        headers = [
            (":method", "POST"),
            (":scheme", self._url.scheme),
            (":authority", self._url.netloc),
            (":path", _MULTIPLEX_METHOD),
            ("content-type", "application/grpc"),
            ("te", "trailers"),
            ("tidegate-upload-reports", "1"),
        ]
        if api_key := self._credentials.api_key:
            headers.append(("authorization", f"Bearer {api_key}"))
        self._http.send_headers(_STREAM_ID, headers)
        self._request_body += _MESSAGE_HEADER.pack(0)

    def _run_event_loop(
        self,
        take_message: Callable[[], bytes | None],
        record_partial_message: Callable[[memoryview], None],
    ) -> Iterator[bytes]:
        deadline, is_response_due = time.monotonic() + _CONNECT_TIMEOUT_SECONDS, True
        has_answered = False
        while not self._is_closed:
            write_event = selectors.EVENT_WRITE if self._write_socket(take_message) else 0
            self._selector.modify(self._socket, selectors.EVENT_READ | write_event)
            timeout = deadline - time.monotonic()
            for key, _ in self._selector.select(timeout):
                if key.fileobj is self._wakeup_receiver:
                    self._wakeup_receiver.recv(_READ_BYTES)
                elif data := self._read_socket():
                    for message in self._parse_messages(data, record_partial_message):
                        has_answered = True
                        yield message
                    if has_answered:
                        timeout, is_response_due = _KEEPALIVE_SECONDS, False
                        deadline = time.monotonic() + timeout
            if timeout <= 0:
                if is_response_due:
                    raise StreamError("the node did not answer before the timeout")
                self._http.ping(bytes(8))
                deadline, is_response_due = time.monotonic() + _KEEPALIVE_SECONDS, True

    def _write_socket(self, take_message: Callable[[], bytes | None]) -> bool:
        """Send once, so that reads are not starved. Return whether to send again when possible."""
        if not self._unsent_bytes:
            self._encode_request_body(take_message)
        if not self._unsent_bytes:
            return False
        try:
            with self._tls_lock:
                sent_byte_count = self._socket.send(self._unsent_bytes)
        except _NOT_READY_ERRORS as error:
            return not isinstance(error, ssl.SSLWantReadError)
        del self._unsent_bytes[:sent_byte_count]
        if not self._unsent_bytes:
            self._encode_request_body(take_message)
        return bool(self._unsent_bytes)

    def _encode_request_body(self, take_message: Callable[[], bytes | None]) -> None:
        body, http = self._request_body, self._http
        if not body and (message := take_message()) is not None:
            body += _MESSAGE_HEADER.pack(len(message))
            body += message
        while body and (window := http.local_flow_control_window(_STREAM_ID)) > 0:
            length = min(len(body), window, http.max_outbound_frame_size, self._bytes_until_ping)
            http.send_data(_STREAM_ID, bytes(body[:length]))
            del body[:length]
            self._bytes_until_ping -= length
            if self._bytes_until_ping == 0:
                http.ping(bytes(8))
                self._bytes_until_ping = _BYTES_PER_PING
        self._unsent_bytes += http.data_to_send()

    def _read_socket(self) -> bytes:
        """Return the available bytes. One read covers a TLS record, so none stay buffered."""
        try:
            with self._tls_lock:
                data = self._socket.recv(_READ_BYTES)
        except _NOT_READY_ERRORS:
            return b""
        if not data:
            raise StreamError("the node closed the connection")
        return data

    def _parse_messages(
        self, data: bytes, record_partial_message: Callable[[memoryview], None]
    ) -> Iterator[bytes]:
        body, has_grown = self._response_body, False
        for event in self._http.receive_data(data):
            if isinstance(event, events.DataReceived):
                self._http.acknowledge_received_data(event.flow_controlled_length, _STREAM_ID)
                body += event.data
                has_grown = True
                while len(body) >= _MESSAGE_HEADER.size:
                    end = _MESSAGE_HEADER.size + _MESSAGE_HEADER.unpack_from(body)[0]
                    if len(body) < end:
                        break
                    yield bytes(body[_MESSAGE_HEADER.size : end])
                    del body[:end]
            elif isinstance(event, events.ResponseReceived | events.TrailersReceived):
                _check_status(event.headers)
            elif isinstance(
                event, events.StreamEnded | events.StreamReset | events.ConnectionTerminated
            ):
                raise StreamError(f"the node ended the stream with {event}")
        if has_grown and body:
            with memoryview(body)[_MESSAGE_HEADER.size :] as prefix:
                record_partial_message(prefix)
