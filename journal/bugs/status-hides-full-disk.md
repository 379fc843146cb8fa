# Bug: `status` did not name a full disk

**Found by:** An independent tester of the operator's tools (a model).

**How it showed:** A replica without disk space was shown as `not ready: replay 0%`.

**Cause:** The status had no field for the space alarm, and the command printed only the first of several causes.

**Fix:** The status has `space_alarm`, and the command prints every cause.

**Test:** `a_replica_without_disk_space_shows_that_cause`.

**Cost:** None.
