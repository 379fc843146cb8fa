"""Session tokens. The format and the merge rule are those of crates/core/src/token.rs."""

import base64
import struct
import threading
import zlib
from typing import NamedTuple

from tidegate._errors import ErrorCode, TidegateError
from tidegate._fork import register_child_handler, reset_if_forked

COUNTER_BITS = 20
"""The low bits of a timestamp that hold the logical counter. The rest are Unix milliseconds."""

_FORMAT_VERSION = 1
_HEADER = struct.Struct("<BQIQ")
_OWN_ROW = struct.Struct("<QQ")
_CHECKSUM_BYTES = 4
_MAX_OWN_ROWS = 16


class _Token(NamedTuple):
    cluster_id: int
    epoch: int
    timestamp: int
    own_rows: list[tuple[int, int]]
    """Commit timestamps and row keys, newest first."""


def _compute_checksum(payload: bytes) -> bytes:
    return zlib.crc32(payload).to_bytes(_CHECKSUM_BYTES, "little")


def _decode_token(text: str) -> _Token:
    try:
        data = base64.b64decode(text + "=" * (-len(text) % 4), altchars=b"-_", validate=True)
        payload, checksum = data[:-_CHECKSUM_BYTES], data[-_CHECKSUM_BYTES:]
        version, cluster_id, epoch, timestamp = _HEADER.unpack_from(payload)
        own_rows = list(_OWN_ROW.iter_unpack(payload[_HEADER.size :]))
        if version == _FORMAT_VERSION and checksum == _compute_checksum(payload):
            return _Token(cluster_id, epoch, timestamp, own_rows)
    except (ValueError, struct.error):
        pass
    raise TidegateError(ErrorCode.INVALID_TOKEN, f"token {text[:64]!r} is corrupt")


def _encode_token(token: _Token) -> str:
    payload = _HEADER.pack(_FORMAT_VERSION, token.cluster_id, token.epoch, token.timestamp)
    payload += b"".join(_OWN_ROW.pack(*row) for row in token.own_rows)
    return base64.urlsafe_b64encode(payload + _compute_checksum(payload)).rstrip(b"=").decode()


def _merge_pair(first: _Token, second: _Token) -> _Token:
    if first.cluster_id != second.cluster_id:
        raise TidegateError(
            ErrorCode.INVALID_TOKEN,
            f"token belongs to cluster {second.cluster_id:016x}, "
            f"not to cluster {first.cluster_id:016x}",
        )
    newest_by_key = {key: timestamp for timestamp, key in sorted(first.own_rows + second.own_rows)}
    rows = [(timestamp, key) for key, timestamp in newest_by_key.items()]
    rows.sort(key=lambda row: (-row[0], row[1]))
    latest = max(first, second, key=lambda token: (token.timestamp, token.epoch))
    return latest._replace(own_rows=rows[:_MAX_OWN_ROWS])


def merge_tokens(*tokens: str | None) -> str:
    """Return a token that covers all of `tokens`. Empty strings and `None` are ignored.

    Raises:
        TidegateError: `INVALID_TOKEN` if a token is corrupt or they belong to different clusters.
    """
    merged = None
    for token in map(_decode_token, filter(None, tokens)):
        merged = token if merged is None else _merge_pair(merged, token)
    return "" if merged is None else _encode_token(merged)


def get_token_timestamp(token: str) -> int:
    """Return the timestamp that a read with `token` must cover."""
    return _decode_token(token).timestamp if token else 0


_merge_lock = threading.Lock()


def _replace_merge_lock() -> None:
    """Give a forked child a lock that no thread of its parent holds."""
    global _merge_lock
    _merge_lock = threading.Lock()


register_child_handler(_replace_merge_lock)


class TokenCell:
    """Holds a session token that concurrent requests update. Its timestamp never decreases."""

    def __init__(self) -> None:
        self.token = ""

    def merge_token(self, token: str | None, *, covered_token: str | None = None) -> None:
        """Make the held token cover `token`, which is known to cover `covered_token`."""
        reset_if_forked()
        with _merge_lock:
            if token:
                is_covered = self.token == covered_token
                self.token = token if is_covered else merge_tokens(self.token, token)
