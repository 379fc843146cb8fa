# Bug: updates whose rows grow while they wait skip the memory check

Found by an independent tester of the store fixes (a model). 150 clients updated 500 narrow rows while one upsert gave
each row 60 kB, and all replicas aborted under a limit of 768 MiB. One update in flight on a paused follower took the others
to 1.7 times an injected limit.

**Cause.** The rows were measured before the write waited in the queues. Only the apply step knows their size.

**Fix.** From cluster version 3, every command of a write with updates carries `max_row_bytes`: the measured size, plus an
eighth, plus 64 KiB. If the rows are larger, each replica changes nothing and does not record the `request_id`. The
preparation of a staged write reports the same after the step that passes the bound. The node then has the leader measure
again, and repeats the admission as a staged write. The commands are new variants, so existing logs replay as before.
The bound also covers a lagging follower, so an unstaged update no longer asks the leader.

**Cost.** One more lookup for each updated row, and another attempt after a growth. Below version 3 there is no bound.

**Tests.** `an_update_applies_only_within_its_row_limit_and_at_most_once`,
`a_preparation_reports_the_step_that_exceeds_its_row_limit`, and on real processes
`a_follower_with_smaller_versions_refuses_an_update_that_does_not_fit`.
