# Bug 57: the leader deleted the staging collections of a running restore

Found by an independent tester of the operator's tools (a model). A restore of 8,000 collections over slow
links failed with `NOT_FOUND`.

**Cause.** The leader takes 180 s without a changed row count for a killed restore. No count changes while the
command waits for the indexes, or reads past collections that `--collection` excludes.

**Fix.** In both phases the command adds a row to one more staging collection, at most every 2 s, and deletes
it before the commit. This needs no new request, so it works with leaders of 0.2.0. Concurrent waits alone
would only have moved the limit.

The wait for one index also ended after 90 s, a known lead. It now continues, with a message, while the nodes
answer `NOT_READY`.

**Test.** `restore_shows_progress_while_it_waits_for_indexes` failed before the fix. The tester's script
passes.

The longer wait has no quick test. With `index_delay_ms` 200,000 on a node of 0.2.0, the old command failed
with `NOT_READY`, and the new one succeeded after 215 s.
