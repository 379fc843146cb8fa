# Bug 67: a harmless `score_threshold` made a sharded search lose most matches

Found by an independent tester of the shards (a model). Of 200 searches for a customer's 5 rows with a threshold that every row passes,
199 returned fewer and 102 returned none.

**Cause.** With fewer than `k` hits, the coordinator and the routed search passed the threshold to probing as if it were the score of the
`k`-th hit. Probing then applied the shard limit of unrelated searches.

**Fix.** Only a real `k`-th hit excludes shards. The threshold still bounds the subqueries and the own rows. The script now has 0 incomplete answers.

The history checker accepted any subset of the hits under a threshold. It now rejects a short answer that the rows beyond the threshold
cannot explain, and holds such searches to a mean recall of 0.95.

**Cost.** A search whose threshold leaves fewer than `k` hits asks every shard.

**Tests.** `a_score_threshold_excludes_no_shard_from_a_search_with_fewer_than_k_hits` in the shard crate;
`rejects_missing_hits_that_score_threshold_cannot_have_dropped` and `rejects_low_recall_within_score_threshold` in the checker. All failed before.
