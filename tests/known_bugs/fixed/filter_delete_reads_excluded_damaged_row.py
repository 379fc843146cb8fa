"""The replay of a delete by filter needs the damaged string of a row that fails another condition.

The script removes rows/results-end, as a power loss or a kill before the apply does. With --control
nothing is damaged.
"""

from limits_support import run_check
from record_support import replay_filter_delete

run_check(lambda: replay_filter_delete(27345, {"page": 1, "text": {"$match": "absent"}}))
