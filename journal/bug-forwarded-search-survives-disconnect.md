# Bug: a forwarded search keeps running after its caller has left

Status: open

Found by an independent tester of the identity fixes (a model). The replicas behind a lagging node used about 8 CPU
seconds in the next 5 s.

**Cause.** That of [the same bug on shards](bug-abandoned-search-runs-on-shards.md).

**State.** No fix was tried.

**Test.** `tests/known_bugs/timing_dependent/forwarded_search_survives_disconnect.py`, as an expected failure.
