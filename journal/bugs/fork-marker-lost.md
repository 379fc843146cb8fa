# Bug: a fork was forgotten if its marker could not be created

**Found by:** An independent tester of release 0.3.0 (a model), after a review of the code (a model).

**How it showed:** A node detected its fork while its disk had no free inode. After a restart it acknowledged writes, which were lost.

**Cause:** The failure to create `diverged` was only logged. The node also served until the marker was flushed.

**Fix:** The log keeps an empty file, `spare-marker`, and renames it, which needs no inode. A task repeats that until it succeeds.
The node refuses requests before the first attempt.

**Costs and limits:** One empty file. A node whose disk takes no change at all until its process ends cannot remember anything.

**Test:** `the_marker_is_retried_and_needs_no_new_inode`.
