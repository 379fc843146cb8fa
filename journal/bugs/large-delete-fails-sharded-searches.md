# Bug 134: a huge delete or a wide update resets all shard copies

Our own documents admitted it, and an independent tester (a model) reproduced it. The tester of the shards added the
update. Searches of other collections stall for most of a second.

**Cause.** The publisher skipped changes, and so sent every copy a snapshot, if over 2M rows were queued or one segment
exceeded 128 MiB. A copy served nothing during a snapshot.

**Fix.** The largest batch no longer counts as backlog, so one write is limited only by its bytes.

Beyond 128 MiB the copies still take snapshots. A snapshot adds only versions and deletions after the copy's applied
timestamp, so the copy now keeps serving the timestamps up to that one, and reports it as its watermark. It refuses those
between that and the snapshot's. Coordinators need no new rule, because they treat it as a lagging copy. It also stays ready,
unless the snapshot is more than the default staleness bound ahead of it.

**Cost.** A search whose token or staleness bound needs a later timestamp still waits for the snapshot.

**Tests.** `a_copy_keeps_serving_through_a_write_that_exceeds_the_queue`, `a_copy_keeps_serving_through_a_write_that_exceeds_the_ring`
and `a_current_copy_serves_its_last_timestamp_during_a_snapshot` failed without their fixes. In the script that deletes 2.2M
rows, the slowest search took 31 ms. In that of the wide update it fell from 0.91 s to 0.04 s, and the failed `/readyz` probes from 25 to 0.
