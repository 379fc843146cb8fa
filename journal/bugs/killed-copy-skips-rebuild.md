# Bug: a killed index node skipped a `rebuild` that it had missed

Found by an independent tester of the recall fixes (a model). Release 0.2.0 has it too.

**Cause.** After a crash, the index file is usually newer than the row checkpoint. The engine took any file that was newer than the
start of the request's batch for the result of the request. A snapshot applies the request right after the row checkpoint.
The test showed a second case without a snapshot: one batch of changes can span both the file's timestamp and the request.

**Fix.** The file's timestamp is compared with that of the request, from the batch's catalog event or the snapshot's first page.
An older file is marked for replacement.

**Cost.** No format changes. Snapshots carry the timestamps only from cluster version 3 on.

**Test.** `a_crashed_copy_carries_out_a_rebuild_that_follows_its_saved_index` failed in both cases before the fix. It also checks
that a second crash does not repeat the rebuild.
