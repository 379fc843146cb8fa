"""Session tokens. The format and the merge rule are those of crates/core/src/token.rs."""

import base64
import struct
import threading
import zlib
from operator import itemgetter
from typing import NamedTuple

from tidegate._errors import ErrorCode, TidegateError
from tidegate._fork import register_child_handler, reset_if_forked

COUNTER_BITS = 20
"""The low bits of a timestamp that hold the logical counter. The rest are Unix milliseconds."""

_FORMAT_VERSION = 1
_EXTENDED_FORMAT_VERSION = 2
_HEADER = struct.Struct("<BQIQ")
_POSITION = struct.Struct("<IQ")
_OWN_ROW = struct.Struct("<QQ")
_CHECKSUM_BYTES = 4
MAX_OWN_ROWS = 16
_MAX_EXTRA_POSITIONS = 8


class _EpochPosition(NamedTuple):
    epoch: int
    timestamp: int


class _Token(NamedTuple):
    cluster_id: int
    epoch: int
    timestamp: int
    own_rows: list[tuple[int, int]]
    """Commit timestamps and row keys, newest first."""
    extra_positions: tuple[_EpochPosition, ...] = ()
    """Encoded Raft terms, and the positions of merged tokens from other epochs."""

    def list_positions(self) -> list[_EpochPosition]:
        return [_EpochPosition(self.epoch, self.timestamp), *self.extra_positions]

    def covers_position(self, position: _EpochPosition) -> bool:
        return any(
            epoch == position.epoch and timestamp >= position.timestamp
            for epoch, timestamp in self.list_positions()
        )


def _compute_checksum(payload: bytes) -> bytes:
    return zlib.crc32(payload).to_bytes(_CHECKSUM_BYTES, "little")


def _decode_token(text: str) -> _Token:
    try:
        data = base64.b64decode(text + "=" * (-len(text) % 4), altchars=b"-_", validate=True)
        payload, checksum = data[:-_CHECKSUM_BYTES], data[-_CHECKSUM_BYTES:]
        version, cluster_id, epoch, timestamp = _HEADER.unpack_from(payload)
        rows_offset = _HEADER.size
        positions: tuple[_EpochPosition, ...] = ()
        if version == _EXTENDED_FORMAT_VERSION:
            rows_offset += 1 + payload[_HEADER.size] * _POSITION.size
            fields = _POSITION.iter_unpack(payload[_HEADER.size + 1 : rows_offset])
            positions = tuple(map(_EpochPosition._make, fields))
        own_rows = list(_OWN_ROW.iter_unpack(payload[rows_offset:]))
        if (
            version in (_FORMAT_VERSION, _EXTENDED_FORMAT_VERSION)
            and rows_offset <= len(payload)
            and checksum == _compute_checksum(payload)
        ):
            return _Token(cluster_id, epoch, timestamp, own_rows, positions)
    except (ValueError, IndexError, struct.error):
        pass
    raise TidegateError(ErrorCode.INVALID_TOKEN, f"token {text[:64]!r} is corrupt")


def _encode_token(token: _Token) -> str:
    version = _EXTENDED_FORMAT_VERSION if token.extra_positions else _FORMAT_VERSION
    payload = _HEADER.pack(version, token.cluster_id, token.epoch, token.timestamp)
    if token.extra_positions:
        payload += bytes([len(token.extra_positions)])
        payload += b"".join(_POSITION.pack(*position) for position in token.extra_positions)
    payload += b"".join(_OWN_ROW.pack(*row) for row in token.own_rows)
    return base64.urlsafe_b64encode(payload + _compute_checksum(payload)).rstrip(b"=").decode()


def _merge_pair(first: _Token, second: _Token, sent_token: str | None = None) -> _Token:
    """Merge two tokens. If `sent_token` is set, a node validated it and returned `second`."""
    if first.cluster_id != second.cluster_id:
        raise TidegateError(
            ErrorCode.INVALID_TOKEN,
            f"token belongs to cluster {second.cluster_id:016x}, "
            f"not to cluster {first.cluster_id:016x}",
        )
    newest_by_key: dict[int, tuple[int, int]] = {}
    # The sort is stable, so the rows of one write keep their order.
    for row in sorted(first.own_rows + second.own_rows, key=itemgetter(0), reverse=True):
        newest_by_key.setdefault(row[1], row)
    rows = list(newest_by_key.values())
    latest = max(first, second, key=lambda token: (token.timestamp, token.epoch))
    positions = [position for position in first.list_positions() if position.epoch != latest.epoch]
    if positions and sent_token:
        sent = _decode_token(sent_token)
        positions = [position for position in positions if not sent.covers_position(position)]
    positions += [
        position for position in second.list_positions() if position.epoch != latest.epoch
    ]
    newest_by_epoch = {position.epoch: position for position in sorted(positions)}
    if len(newest_by_epoch) > _MAX_EXTRA_POSITIONS:
        raise TidegateError(
            ErrorCode.INVALID_TOKEN,
            "a merge can span at most 9 epochs, or 4 from cluster version 4; "
            "use the tokens in a request first",
        )
    return latest._replace(
        own_rows=rows[:MAX_OWN_ROWS], extra_positions=tuple(newest_by_epoch.values())
    )


def merge_tokens(*tokens: str | None) -> str:
    """Return a token that covers all of `tokens`. Empty strings and `None` are ignored.

    Raises:
        TidegateError: `INVALID_TOKEN` if a token is corrupt, or they belong to different clusters
            or to too many epochs.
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
