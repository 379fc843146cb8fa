"""Batches with a k of 1,000 make searches of another collection fail in a sharded cluster.

--control sends no batches.
"""

from isolation_support import find_failures
from limits_support import run_check

SEARCHES = [{"vector": [128] * 64, "k": 1000}] * 256

run_check(lambda: find_failures("search/batch", {"searches": SEARCHES}))
