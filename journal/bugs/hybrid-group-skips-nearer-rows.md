# Bug: a hybrid search with `weight` 0 fills a group with rows that are not its nearest

Status: open

Found by an independent tester of [an earlier fix](hybrid-group-keeps-zero-score-rows.md) (a model), which is incomplete. An exact search with `group_size` 3 returned a group's rows at the distances 3, 800 and 801
instead of 3, 500 and 501. The two far rows had the query's word. In the tester's fuzzer, 21 of 1,237 searches with `weight` 0 differed from the model, and none with `weight` 1. 4104d282 has the bug too.

**Cause, from reading the code.** If the vector ranking needed later rounds to find its groups, `fuse_hits` in `crates/index/src/read/text.rs` gives every text hit its vector score.
Those hits then score above 0, so `remove_unscored_members` keeps them, and the group is full. Nearer rows without the word are in neither ranking.

**Not fixed.** No fix was tried. The likely one is that a hit which only the ranking with weight 0 has found does not count as a member, whatever its score, so that a later round fills the group.

**Expected failure.** `tests/known_bugs/deterministic/hybrid_group_skips_nearer_rows.py`.
