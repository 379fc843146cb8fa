# Bug: concurrent deletes by filter abort all replicas, and again when they replay the log

Found by an independent tester of the limits (a model). 1,500 requests of 40 bytes exhausted three replicas of 1.5 GiB.

**Cause.** Each staged write holds its candidates, its matches and the rows inserted since, on every replica. Admission counted only the request's size.

**Fix.** The limit is in the store, so it also holds for logs of earlier releases. A preparation is a cache, so discarding one changes no result.
The filters and scans of all but the largest may take 64 MiB, and beyond that those with the least work are discarded. The largest is exempt so that one write always completes.
Blocking new steps instead could deadlock, since the holders of the memory wait for a lock on the accepting node.
A step also lists only as many candidates as its budget covers, so a write that waits for that lock holds little.

**Cost.** A discarded scan starts again. If that happens between its last step and its commit, the commit scans in one entry.

**Test.** `waiting_scans_have_bounded_memory_and_commit_all_their_matches`, `insertions_do_not_grow_waiting_scans_without_bound`, `a_step_lists_no_more_candidates_than_its_budget_covers`.
