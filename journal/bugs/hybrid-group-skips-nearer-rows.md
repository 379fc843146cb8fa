# Bug: a hybrid search with `weight` 0 fills a group with rows that are not its nearest

Status: fixed

Found by an independent tester of [an earlier fix](hybrid-group-keeps-zero-score-rows.md) (a model), which is incomplete. An exact search with `group_size` 3 returned a group's rows at the distances 3, 800 and 801
instead of 3, 500 and 501. The two far rows had the query's word. In the tester's fuzzer, 21 of 1,237 searches with `weight` 0 differed from the model, and none with `weight` 1. 4104d282 has the bug too.

**Cause.** If the vector ranking needed later rounds to find its groups, it had gaps: rows of its first groups that are nearer than its last row, and that no round returned.
The text's hits got their vector scores and filled the group, while nearer rows without the word were in neither ranking. So any small `weight` had the bug, and skipping
the text at `weight` 0 would not have fixed it. A text ranking with gaps was the mirror image.

**Fix.** If a ranking has gaps, only the first 40 fused rows (or 2 × `k`) count as members, and the others can only start groups. The rounds that fill the groups then compute both scores of
their rows, and fuse them on the scale of the first round.

**Cost.** Such a search can need a further round, if its `group_size` exceeds 1.

**Tests.** `tests/known_bugs/fixed/hybrid_group_skips_nearer_rows.py`, `a_group_of_a_hybrid_search_has_the_rows_between_the_rounds_of_a_ranking` in `crates/server/tests/contract/text.rs`,
and a comparison of the weights 0 and 1 with the single rankings in `crates/index/tests/engine/text.rs`.
