"""A single node has a load mismatch after a kill between the commit and the apply of a delete by filter.

The text index has excluded the damaged row, but the replay precedes the indexes. The script removes
rows/results-end, which only the apply writes. With --control nothing is damaged.
"""

from limits_support import run_check
from record_support import replay_filter_delete

run_check(lambda: replay_filter_delete(27340, {"text": {"$match": "absent"}}))
