"""Merging session tokens."""

from tidegate._token import COUNTER_BITS, _decode_token, _encode_token, _Token, merge_tokens


def merge_writes(seconds: list[int]) -> list[int]:
    """Return the keys that remain after one write of the key `second` at each second."""
    rows = [((1000 * second) << COUNTER_BITS, second) for second in seconds]
    merged = merge_tokens(*(_encode_token(_Token(1, 0, row[0], [row])) for row in rows))
    return [key for _, key in _decode_token(merged).own_rows]


def test_merge_keeps_the_newest_rows_whatever_the_time_between_writes() -> None:
    assert merge_writes(list(range(0, 60, 3))) == list(range(57, 9, -3))
    assert merge_writes([0, 10, 700]) == [700, 10, 0]


def test_merge_across_epochs_keeps_the_later_timestamp_with_its_epoch_and_all_rows() -> None:
    old = _encode_token(_Token(1, 0, 10, [(2, 100)]))
    for new_timestamp, epoch, timestamp in [(5, 0, 10), (10, 1, 10), (15, 1, 15)]:
        new = _encode_token(_Token(1, 1, new_timestamp, [(1, 101)]))
        expected = _encode_token(_Token(1, epoch, timestamp, [(2, 100), (1, 101)]))
        assert merge_tokens(old, new) == merge_tokens(new, old) == expected
