# Bug: a backup continued only on the nodes that were members when it began

Status: fixed

Found by an independent tester of the operator's tools (a model). A single node was replaced during a backup, and then stopped. The backup tried the old URL for 60 s and failed, although the new member served.

**Cause.** The client refreshes its members only while it sends requests, and a dump bypasses it. The backup also read that list once for the whole wait.

**Fix.** The backup asks one member after another for the status, twice a second, and uses the current list for each attempt.

**Cost.** Two status requests a second. A node that joins less than about 0.5 s before all known ones stop is still missed.

**Test.** `tests/known_bugs/fixed/backup_misses_new_members.py` failed before the fix.
