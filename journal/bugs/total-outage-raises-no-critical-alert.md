# Bug: no critical alert fired while all replicas were down

Found by an independent tester of the operator's tools (a model).

**Cause.** `max(tidegate_leader) == 0` has no result while no node exports the series.

**Fix.** An absent series counts as 0.

**Test.** CI runs `tests/alerts.yml` with `promtool`. It failed before the fix.
