# Bug: a damaged row that no peer has restarts the log node of a sharded cluster

Status: open

Found by the developer (a model) who [freed the indexes](damaged-row-blocks-all-indexes.md) from such rows. A single log node starts with one damaged vector, and its row is deleted. The process restarts itself once, and then serves.

**Cause.** A placement by neighborhood computes a row's shards from its vector, and a log node remembers them only until it stops. The change stream, the listing of a snapshot and the training of a layout can only wait or restart.

**Considered.** A substitute would send the delete to the wrong shards, and leave the row in searches. Sending it to all shards needs a new rule for the checksums of rows in several shards. Neither was built.

**Test.** `tests/known_bugs/deterministic/damaged_row_restarts_sharded_log_node.py`.
