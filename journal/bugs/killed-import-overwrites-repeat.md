# Bug: a batch of a killed import overwrites the rows of the repeated import

Status: open

Found by an independent tester of the operator's tools (a model). A file had each id twice. Its import got SIGKILL while a proxy delayed a batch, and the same command then succeeded.
When the delay ended, about 1,300 rows returned to their first revision.

**Cause.** A batch's `request_id` excludes only copies of that batch, and exempts it from the [check of delayed writes](../decisions/log/delayed-writes.md). So it may commit for 125 s, whatever has changed since.
After an error or another signal, the command [waits for its batches](import-commits-after-failure.md), which a killed process cannot.

**Fixes considered.** None was tried.

| Fix | Obstacle |
|---|---|
| Check the first copy of a write with a `request_id` for delays too | It covers a paused node, but a node cannot see a delay in a proxy. |
| Refuse an import's batches once a later import of the collection has begun | It needs replicated state and a new command, and concurrent imports are valid. |
| Wait 125 s at the start of an import | The command cannot tell that an earlier one was killed, so every import would wait. |

**Expected failure.** `tests/known_bugs/timing_dependent/killed_import_overwrites_repeat.py`.
