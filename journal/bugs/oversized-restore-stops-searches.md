# Bug: a restore that did not fit the index nodes stopped all searches

Found by an independent tester of the operator's tools (a model), with a backup of 1.25 times an index node's memory.
All copies were discarded together, and the restore never ended. Release 0.2.0 has it too.

**Cause.** The alarm followed reports, which show a write only after the copy has received it. The upload passed from 80%
to 90% in that interval. Discarding the copies then freed the memory and ended the alarm, so the rest was accepted too.

**Fix.** Each log node samples how many bytes it had written at each timestamp. An upsert waits while five times the bytes
after the reported watermark, divided evenly among the shards, would take most copies of a shard to 90%. The factor is the one for
updates. An overestimate only delays writes, since the next reports replace it with a measurement.

A discarded copy also reports `is_evicted` until it is ready again, which counts as an alarm if the shard has no ready
copy. Older log nodes ignore the field. Under either alarm, the restore's upload or keepalive fails after 90 s of refusals.

**Costs and limits.** Bulk loads slow down near the alarm. If a shard has lost all copies for lack of memory, upserts stay
refused until one is rebuilt, and the next attempt can be 10 minutes away. Later fixes extended the check to
[large writes, uneven writes and outages](index-outage-clears-memory-alarm.md).

**Tests.** `upserts_wait_while_unreported_rows_could_exhaust_an_index_node` and
`the_memory_alarm_lasts_until_a_discarded_copy_is_rebuilt` failed before the fix.
