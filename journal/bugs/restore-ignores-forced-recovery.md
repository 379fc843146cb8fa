# Bug: a restore or import that spanned a forced recovery reported success without its lost writes

Found by an independent tester of the operator's tools (a model). A recovery lost the overwrites of an increment in the staging collection. The restore then replaced the live collection
by the base's 1,000 outdated rows, and exited with 0. An import likewise succeeded without its lost batches.

**Cause.** These commands sent no token, so nothing told them of the loss. The commit of a restore checks only row counts.

**Fix.** All requests of a command share one session, and get `INVALID_TOKEN` after such a loss. Only keepalives and the deletion of staging collections have no token, so the cleanup still works.
Python's `bulk_load` already sends its session's token with each batch.

**Later.** A write that already waited on a node when the recovery happened still applied, so the commit of a restore could make the outdated rows live. The leader now
[checks the token](../decisions/log/leader-preconditions.md) of that commit, of an import's batches, and of every write that changes collections, aliases or keys.
`a_waiting_restore_does_not_commit_after_a_forced_recovery_has_lost_its_write` failed before. Any other write of rows can still apply, and [gets `OUTCOME_UNKNOWN`](write-accepts-lost-token.md).

**Cost.** A token in each request.

**Test.** `import_fails_if_a_forced_recovery_has_lost_one_of_its_batches` failed before the fix. A restore sends its requests through the same functions, and the tester's script passes.
