# Bug: a damaged row that no peer has restarts the log node of a sharded cluster

Status: fixed

Found by the developer (a model) who [freed the indexes](damaged-row-blocks-all-indexes.md) from such rows. A single log node started with one damaged vector, and its row was deleted. The process restarted itself once, and then served.

**Cause.** A placement by neighborhood computes a row's shards from its vector, and a log node remembers them only until it stops. The change stream, the listing of a snapshot and the training of a layout could only wait or restart.

**Fix.** Computing a row's shards can fail. The change stream then drops its segment, as it does for one that is too large, and the copies take snapshots, which no longer list the row.
A snapshot that lists such a row fails, and its copy retries with a growing delay. Training and the check for drift skip the row.

**Cost.** After such a delete, every copy compares its rows with a snapshot. While another damaged row exists, [no snapshot ends](damaged-vector-blocks-shard-copies.md), so a copy that needs one serves no current search.

**Test.** `tests/known_bugs/fixed/damaged_row_restarts_sharded_log_node.py`.
