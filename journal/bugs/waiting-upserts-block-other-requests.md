# Bug: writes that waited for a shard's memory blocked other requests

A reviewer (a model) gave two leads, and an independent tester of the operator's tools (a model) found the third case. No release has the bug.

| A waiting write held | Effect | Fix |
|---|---|---|
| A permit for throttled writes | With 64 waiting, a delete could not wait for backpressure to end | These writes have 64 permits of their own |
| The collection's lock for staged updates | Updates that fitted timed out | It waits without the lock, and then measures its rows again |
| Its bytes in flight on a `Multiplex` stream | In an outage of the index nodes, the client's reads and deletes failed for the upserts' whole timeout | It waits only if it would fit once a ready copy has caught up |

**Cost.** A write beyond the limit of a shard without a ready copy gets `OVERLOADED` at once, however short the outage. One that waits for a lagging copy still occupies its stream,
and its staging permits if it was already prepared.

**Tests.** `upserts_that_wait_for_shard_memory_leave_the_permits_that_deletes_need`, `an_update_that_waits_for_memory_does_not_block_smaller_ones` and
`a_write_beyond_the_limit_of_an_unavailable_shard_does_not_wait` failed before the fix.
