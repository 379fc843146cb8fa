# Bug: deletes that timed out abort a replica that replays them

Found by an independent tester of the limits (a model), with 36 filters of 4 MiB in sequence.

**Cause.** The first step of a write started a thread that parsed its filter, and an abort did not stop it. A replay does not wait for those threads, so it ran all at once.

**Fix.** One thread parses long filters in turn, and skips those of writes that have ended. A filter counts toward [the limit on preparations](concurrent-filter-deletes-abort-all-replicas.md) from its first step.

**Cost.** A filter of over 8 KB waits for those before it, up to about 0.1 s for each.

**Test.** `the_filters_of_aborted_writes_are_not_parsed_concurrently`.
