# Bug: with a `score_threshold`, recall stayed at 0.88

Found by an independent tester of the recall fixes (a model).

**Cause.** A threshold keeps only the first hits, as a [small `k`](small-k-recall.md) does, but the search took the effort for 10 hits.

**Fix.** A search with a threshold takes the efforts of a `k` below 10. The script gives over 0.99.

**Cost.** That of [a small `k`](second-hit-recall.md).

**Test.** `an_isolated_hit_is_found_if_a_score_threshold_excludes_the_others`: 0.92 before, at least 0.976 in 12 runs after.
