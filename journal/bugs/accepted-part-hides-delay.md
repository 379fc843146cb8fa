# Bug: a delayed staged write undoes a change that follows its last part

Status: fixed

Found by a developer (a model), from a tester's lead (a model): on a loaded machine, a delayed `delete_filter` undid a later upsert in 4 of 48 rounds. That tester's script was not available, so its rounds may have had another cause.
Here a paused index node held the delete for 1 s. An upsert reached the leader 0.1 s after the pause, and the delete then removed its row.

**Cause.** Each part that the leader accepted gave the write [a new position](../decisions/log/delayed-writes.md), without its delay. So a change between the last part and the commit was no conflict. Load widens that window.

**Fix.** A write keeps its arrival until its commit. A long preparation without a fault is still no delay. A node remembers 64 stalls and outages, and now merges older ones instead of forgetting them.

**Cost.** After a fault, any change of the collection until the commit refuses a staged write without a `request_id`. Before, only one until its next part did.

**Tests.** `tests/known_bugs/fixed/accepted_part_hides_delay.py`, `a_delay_outlasts_any_number_of_later_stalls`.
