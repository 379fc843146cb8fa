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
_POSITION_BITS_PER_ROW = 6
_POSITION_MASK = (1 << _POSITION_BITS_PER_ROW) - 1
_MAX_TIMESTAMP = (1 << 64) - 1
_PADDING_KEY = 0


class _EpochPosition(NamedTuple):
    epoch: int
    timestamp: int


class _Token(NamedTuple):
    cluster_id: int
    epoch: int
    timestamp: int
    own_rows: list[tuple[int, int]]
    """Commit timestamps and row keys, newest first."""
    merged_position: _EpochPosition | None = None
    """The position of a merged token of another epoch, until a node has validated it."""

    def list_positions(self) -> list[_EpochPosition]:
        latest = _EpochPosition(self.epoch, self.timestamp)
        return [latest, self.merged_position] if self.merged_position else [latest]

    def covers_position(self, position: _EpochPosition) -> bool:
        return any(
            epoch == position.epoch and timestamp >= position.timestamp
            for epoch, timestamp in self.list_positions()
        )


def _embed_position(token: _Token) -> list[tuple[int, int]]:
    """Return the rows that encode `token.own_rows` and `token.merged_position`."""
    if token.merged_position is None:
        return token.own_rows
    bits = token.merged_position.epoch << 64 | token.merged_position.timestamp
    rows = [(0, _PADDING_KEY)] * (_MAX_OWN_ROWS - len(token.own_rows)) + token.own_rows[::-1]
    high_bits = _MAX_TIMESTAMP
    for index in reversed(range(_MAX_OWN_ROWS)):
        timestamp, key = rows[index]
        high_bits = max(min(high_bits, timestamp >> _POSITION_BITS_PER_ROW) - 1, index)
        low_bits = bits >> (index * _POSITION_BITS_PER_ROW) & _POSITION_MASK
        rows[index] = (high_bits << _POSITION_BITS_PER_ROW | low_bits, key)
    return rows


def _extract_position(token: _Token) -> _Token:
    """Decode the rows of `token` if `_embed_position` stored a position in them."""
    if len(token.own_rows) != _MAX_OWN_ROWS or token.own_rows[-1][0] <= token.own_rows[0][0]:
        return token
    bits, rows = 0, []
    for encoded, key in reversed(token.own_rows):
        bits = bits << _POSITION_BITS_PER_ROW | encoded & _POSITION_MASK
        if key != _PADDING_KEY or encoded >> _POSITION_BITS_PER_ROW >= _MAX_OWN_ROWS:
            rows.append((min((encoded | _POSITION_MASK) + 1, _MAX_TIMESTAMP), key))
    position = _EpochPosition(bits >> 64, bits & _MAX_TIMESTAMP)
    return token._replace(own_rows=rows, merged_position=position)


def _compute_checksum(payload: bytes) -> bytes:
    return zlib.crc32(payload).to_bytes(_CHECKSUM_BYTES, "little")


def _decode_token(text: str) -> _Token:
    try:
        data = base64.b64decode(text + "=" * (-len(text) % 4), altchars=b"-_", validate=True)
        payload, checksum = data[:-_CHECKSUM_BYTES], data[-_CHECKSUM_BYTES:]
        version, cluster_id, epoch, timestamp = _HEADER.unpack_from(payload)
        own_rows = list(_OWN_ROW.iter_unpack(payload[_HEADER.size :]))
        if version == _FORMAT_VERSION and checksum == _compute_checksum(payload):
            return _extract_position(_Token(cluster_id, epoch, timestamp, own_rows))
    except (ValueError, struct.error):
        pass
    raise TidegateError(ErrorCode.INVALID_TOKEN, f"token {text[:64]!r} is corrupt")


def _encode_token(token: _Token) -> str:
    payload = _HEADER.pack(_FORMAT_VERSION, token.cluster_id, token.epoch, token.timestamp)
    payload += b"".join(_OWN_ROW.pack(*row) for row in _embed_position(token))
    return base64.urlsafe_b64encode(payload + _compute_checksum(payload)).rstrip(b"=").decode()


def _merge_pair(first: _Token, second: _Token, sent_token: str | None = None) -> _Token:
    """Merge two tokens. If `sent_token` is set, a node validated it and returned `second`."""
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
    positions = [position for position in first.list_positions() if position.epoch != latest.epoch]
    if positions and sent_token:
        sent = _decode_token(sent_token)
        positions = [position for position in positions if not sent.covers_position(position)]
    positions += [
        position for position in second.list_positions() if position.epoch != latest.epoch
    ]
    lowest = min(
        positions, key=lambda position: (position.epoch, -position.timestamp), default=None
    )
    return latest._replace(own_rows=rows[:_MAX_OWN_ROWS], merged_position=lowest)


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
            if not token:
                return
            if self.token == covered_token:
                self.token = token
                return
            merged = _decode_token(token)
            if self.token:
                merged = _merge_pair(_decode_token(self.token), merged, covered_token)
            self.token = _encode_token(merged)
