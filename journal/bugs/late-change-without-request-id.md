# Bug: a late change of an alias, a key or a collection without a `request_id` undoes a later one

Status: open

A paused follower holds `PUT /v1/aliases/live` without a `request_id`. The caller repeats it on the leader, and then moves the alias to a new collection. The follower resumes, and the alias names the old collection again.
By the same path, a late copy can revert a `PATCH` or a rebuild, recreate a deleted collection without rows, or delete or replace a key or an alias that was created again. No stored row changes.

**Cause.** Only `write` and the deletion of a collection [require an id](../decisions/log/required-request-id.md). Release 0.4.0 refused the copy that a paused node held, but not one that was delayed before it reached a node.

**Not fixed.** Requiring the id on these requests too would fix it, and would break every script that creates a collection, an alias or a key with plain HTTP. The clients and the `tidegate` commands always send one.

**Expected failure.** `tests/known_bugs/timing_dependent/late_alias_change_moves_alias_back.py`.
