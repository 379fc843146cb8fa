# Bug 22: concurrent updates of long vectors aborted a node below its memory alarm

**Found by:** An independent tester of the limits (a model).

**How it showed:** 16 writes of 450 KB each copied 61 MB of vectors to the heap.

**Cause:** Staging charged the size of the command, and checked the alarm only before the write waited for admission.

**Fix:** A staged write is charged the stored size of the rows that it updates, must fit into the free memory when its
turn comes, and every costly command checks the alarm again after its admission.

**Costs and limits:** Large updates of different collections run in turn, 64 MiB at a time.

**Tests:** `a_small_update_of_more_stored_bytes_than_fit_is_refused` fails with the memory check taken out. Only the
script covers concurrent writes; it passed 2 of 2 runs.
