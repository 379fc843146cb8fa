# Bug: a sharded search keeps running after its caller has left

Status: open

An independent tester (a model) found both cases with a costly filter and a timeout of 600 s. In the 5 s after the disconnect,
an index node used about 4 CPU seconds, and the replicas behind a lagging node about 8.

**Cause.** Subqueries and a log node's forwarded reads travel in a shared `Multiplex` call, from which no request can be withdrawn.

No fix was tried, for lack of time. Searches with a long timeout could get a call of their own, as
[row reads](bug-index-node-abandoned-reads.md) do. For small requests such a call took 2 to 7 times as long.

**Expected failure.** `tests/known_bugs/timing_dependent/abandoned_search_runs_on_shards.py`.
