# Bug: a damaged vector that no peer has blocks all new shard copies

Status: open

Stated as a limit by the developer (a model) who [kept the log node running](damaged-row-restarts-sharded-log-node.md) with such a row. No copy can be built or catch up from a snapshot, so searches can fail in intact collections too.

**Cause.** A shard's snapshot has the rows of all collections, and fails as a whole.

**Rejected by reading.** A copy that omits the row would silently miss a hit, and one with a substitute would return a wrong distance. Both would fail the comparison of checksums.
A sound fix needs a change stream that can mark a row as damaged, which index nodes of earlier builds would ignore.

**Workaround.** Delete or overwrite the row that the log names.

**Test.** `tests/known_bugs/deterministic/damaged_vector_blocks_shard_copies.py`, as an expected failure.
