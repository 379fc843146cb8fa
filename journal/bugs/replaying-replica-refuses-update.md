# Bug: a replaying replica refused an update of a damaged row as if it had no peer

Found by an independent tester (a model). A replica of three got an update of a damaged row during the replay of its start. It answered `FAILED_PRECONDITION`, which holds for the `request_id`,
and advised deleting a row that two peers had intact.

**Cause.** The check for another voter read the view, which has no members until the replay ends.

**Fix.** The check waits for the members, up to the write's timeout, and then verifies the rows of a new snapshot. The checkpoint's membership would not do: it can predate the other voters.

**Cost.** None. The write could not be proposed any sooner.

**Test.** `tests/known_bugs/fixed/replaying_replica_refuses_update.py`.
