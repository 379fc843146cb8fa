"""Finds the large response that a connection is receiving, like crates/client/src/download.rs."""

from typing import NamedTuple

_LARGE_RESPONSE_BYTES = 64 << 10
_RESPONSES_KEY = 0x0A
_ID_KEY = 0x08
_WIRE_TYPE_MASK, _LENGTH_DELIMITED = 7, 2


class Download(NamedTuple):
    """The response to the request `id`, of which a part has arrived."""

    started_at: float
    received_at: float
    id: int
    received_fraction: float

    def estimate_remaining_seconds(self, now: float) -> float:
        """Extrapolate the mean rate since `started_at`."""
        return (now - self.started_at) * (1 / self.received_fraction - 1)


def _decode_varint(data: memoryview, offset: int) -> tuple[int, int]:
    """Return the value at `offset`, and the offset after it."""
    value = shift = 0
    while data[offset] >= 0x80:
        value |= (data[offset] & 0x7F) << shift
        offset, shift = offset + 1, shift + 7
    return value | data[offset] << shift, offset + 1


def find_incomplete_response(prefix: memoryview) -> tuple[int, float] | None:
    """Return the id and received fraction of the large response that ends a frame's `prefix`."""
    end = 0
    try:
        while end <= len(prefix):
            key, offset = _decode_varint(prefix, end)
            if key & _WIRE_TYPE_MASK != _LENGTH_DELIMITED:
                return None
            length, offset = _decode_varint(prefix, offset)
            end = offset + length
        if key == _RESPONSES_KEY and length >= _LARGE_RESPONSE_BYTES and prefix[offset] == _ID_KEY:
            return _decode_varint(prefix, offset + 1)[0], (len(prefix) - offset) / length
    except IndexError:
        pass
    return None
