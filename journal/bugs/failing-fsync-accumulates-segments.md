# Bug 54: a failing fsync added a log segment each second

**Found by:** An independent tester of the core (a model).

**How it showed:** The replica ran out of descriptors and stayed down after the fault.

**Cause:** Each start reused the last segment only if that was empty, and a failed fsync left a frame in it.

**Fix:** A segment whose first frame fails is truncated. Nothing has acknowledged or recorded that frame.

**Tests:** `starts_whose_fsync_fails_share_one_segment` failed before the fix. The script passes.
