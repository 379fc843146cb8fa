"""Merging session tokens."""

from tidegate._token import COUNTER_BITS, _decode_token, _encode_token, _Token, merge_tokens


def merge_writes(seconds: list[int]) -> list[int]:
    """Return the keys that remain after one write of the key `second` at each second."""
    rows = [((1000 * second) << COUNTER_BITS, second) for second in seconds]
    merged = merge_tokens(*(_encode_token(_Token(1, 0, row[0], [row])) for row in rows))
    return [key for _, key in _decode_token(merged).own_rows]


def test_merge_keeps_eight_rows_of_the_minute_before_the_latest_write() -> None:
    assert merge_writes(list(range(0, 36, 3))) == list(range(33, 6, -3))
    assert merge_writes([0, 10, 70]) == [70, 10]
