"""Bulk writes of 60 KB rows make searches of another collection fail in a sharded cluster.

--control sends no such writes.
"""

from isolation_support import find_failures
from limits_support import run_check

ROW = {"vector": [128] * 64, "attributes": {"body": "x" * 60_000}}
ROWS = [{"id": str(index), **ROW} for index in range(400)]

run_check(lambda: find_failures("write", {"upserts": ROWS, "timeout_ms": 60_000}))
