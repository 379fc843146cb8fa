# Bug: `restore` reported "nothing was restored" after it had replaced a collection

Found by an independent tester of the API and clients (a model), in 4 of 45 attempts. The connection broke after the commit
was sent, and the repeat reached an overloaded node. No release has this bug.

**Cause.** An overloaded node answers a repeat with [a query for its first result](repeat-refused-for-space.md). It
validated that query like a client's write, and the commit of a restore has no collection name. The query's
`INVALID_ARGUMENT` was returned as the result of the restore.

**Fix.** Since the [fix for duplicates of purged writes](duplicate-after-purge-logs-deleted-row.md), the query is derived
from the encoded command, without validation. Its remaining refusals are the stored result, an expired id or an invalid token,
which the write itself would get too. The repeat of a refused restore no longer names the query's empty collection.

**Test.** `a_repeat_of_each_command_gets_its_first_result_under_overload` repeats a creation, a restore, a rebuild and a
deletion. It fails with the earlier query.
