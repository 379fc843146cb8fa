"""Merging session tokens."""

import zlib

import pytest

from tidegate import TidegateError
from tidegate._token import (
    COUNTER_BITS,
    TokenCell,
    _decode_token,
    _encode_token,
    _Token,
    merge_tokens,
)


def merge_writes(seconds: list[int]) -> list[int]:
    """Return the keys that remain after one write of the key `second` at each second."""
    rows = [((1000 * second) << COUNTER_BITS, second) for second in seconds]
    merged = merge_tokens(*(_encode_token(_Token(1, 0, row[0], [row])) for row in rows))
    return [key for _, key in _decode_token(merged).own_rows]


def test_merge_keeps_the_newest_rows_whatever_the_time_between_writes() -> None:
    assert merge_writes(list(range(0, 60, 3))) == list(range(57, 9, -3))
    assert merge_writes([0, 10, 700]) == [700, 10, 0]


def test_later_writes_displace_the_rows_of_one_write_in_upsert_order() -> None:
    rows = [(1, 7 * index % 16) for index in range(16)]
    later_rows = [(2, 99), (2, rows[2][1]), (2, 97), (2, 98)]
    first, later = _encode_token(_Token(1, 0, 1, rows)), _encode_token(_Token(1, 0, 2, later_rows))
    for merged in (merge_tokens(first, later), merge_tokens(later, first, first)):
        assert _decode_token(merged).own_rows == later_rows + rows[:2] + rows[3:13]


def test_merge_across_epochs_keeps_the_later_timestamp_with_its_epoch_and_all_rows() -> None:
    old = _encode_token(_Token(1, 0, 10, [(2, 100)]))
    for new_timestamp, epoch, timestamp in [(5, 0, 10), (10, 1, 10), (15, 1, 15)]:
        new = _encode_token(_Token(1, 1, new_timestamp, [(1, 101)]))
        assert merge_tokens(old, new) == merge_tokens(new, old)
        merged = _decode_token(merge_tokens(old, new))
        assert (merged.cluster_id, merged.epoch, merged.timestamp) == (1, epoch, timestamp)
        assert merged.own_rows == [(2, 100), (1, 101)]
        assert sorted(merged.list_positions()) == [(0, 10), (1, new_timestamp)]


def test_merge_of_two_epochs_has_the_same_encoding_as_in_rust() -> None:
    timestamp = 1 << 60 | 77
    old = _encode_token(_Token(7, 3, timestamp, [(timestamp, key) for key in range(5)]))
    merged = merge_tokens(old, _encode_token(_Token(7, 4, 1 << 61, [])))
    assert zlib.crc32(merged.encode()) == 4_275_551_666
    assert merge_tokens(merged) == merge_tokens(merged, old) == merged


def test_response_removes_only_a_position_that_its_request_covered() -> None:
    older, old, new, newer = (
        _encode_token(_Token(1, epoch, timestamp, []))
        for epoch, timestamp in [(0, 9), (0, 10), (1, 20), (1, 21)]
    )
    merged = merge_tokens(old, new)
    for sent, response, expected in [
        (merged, new, [(1, 21)]),
        (older, new, [(1, 21), (0, 10)]),
        (merged, merged, [(1, 21), (0, 10)]),  # A released node does not validate the position.
    ]:
        cell = TokenCell()
        cell.merge_token(merge_tokens(old, newer))
        cell.merge_token(response, covered_token=sent)
        assert _decode_token(cell.token).list_positions() == expected


def test_merge_keeps_the_positions_of_nine_epochs_and_refuses_a_tenth() -> None:
    positions = [(epoch, 10 + epoch) for epoch in range(10)]
    tokens = [_encode_token(_Token(1, epoch, timestamp, [])) for epoch, timestamp in positions]
    assert sorted(_decode_token(merge_tokens(*tokens[:9])).list_positions()) == positions[:9]
    with pytest.raises(TidegateError, match="at most 9 epochs"):
        merge_tokens(*tokens)


def test_repeated_merge_across_epochs_keeps_the_newest_row() -> None:
    rows = [(1 << 60 | 1, key) for key in range(16)]
    old = _encode_token(_Token(1, 0, 1 << 60 | 2, [(1 << 60 | 2, 99), *rows[:15]]))
    new = _encode_token(_Token(1, 1, 1 << 61, rows))
    assert _decode_token(merge_tokens(merge_tokens(old, new), new)).own_rows[0][1] == 99
