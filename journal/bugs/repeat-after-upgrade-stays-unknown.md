# Bug: A repeat got `OUTCOME_UNKNOWN` after an upgrade from 0.1.0

Status: fixed

**How it showed:** Three nodes of 0.1.0, one of them lagging, were killed under load and upgraded. In 2 of 3 runs, the repeat of an
acknowledged write got `OUTCOME_UNKNOWN` for as long as it was sent.

**Cause:** A checkpoint of cluster version 1 stores no `deleted_count`, but the replay of the log computes one. The replicas had
checkpoints of different ages, so [their results](../decisions/rows/repeated-requests.md) seemed to conflict, and the third had only a copy.

**Fix:** Without a majority, the counts are left out of the comparison and the answer if any voter has none.

**Test:** `an_outcome_needs_a_computed_majority_or_a_quorum_without_a_conflict` in `log`.
