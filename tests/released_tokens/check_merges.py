"""Repeat the merges on standard input with the released Python package."""

import sys

from tidegate._token import TokenCell

lines = sys.stdin.read().splitlines()
assert lines
for line in lines:
    cell = TokenCell()
    cell.token, response, sent, expected = line.split(",")
    cell.merge_token(response, covered_token=sent or None)
    assert cell.token == expected, line
print(f"Python: {len(lines)} equal merges")
