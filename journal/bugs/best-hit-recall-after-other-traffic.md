# Bug: recall at `k` 1 was 0.87 for 2,000 searches after other traffic

Found by an independent tester of the recall fixes (a model). The best hit of each query was an isolated row beside a topic.

**Cause.** The strata assume that nearer hits are easier to find. These searches lay between two kinds of samples and took
their effort, although no sample was like them. The alarm watched only all ten hits together.

**Fix.**

- The samples are also divided into groups that are spread evenly over a range of each measure. A search takes the effort of its
  groups, or the reference effort if it has none. Index files carry the groups in a trailing header field.
- The best hit of searches with a small `k` has its own alarm.
- Beside each stored row that is due among the real queries, a *mixture* of two random rows is sampled. A small `k` takes the effort of similar mixtures.

The first two passed the script (0.98). They failed on another shape: 200,000 × 96 rows, with topics and earlier queries of every
width. There a search that has missed its hit looks like the earlier ones by every measure. Lowest mean of 1,000 searches:

| Design | Recall@1 |
|---|---|
| Before | 0.906 |
| Groups and alarm | 0.903 |
| Mixtures in groups from 8 samples | 0.937 |
| The same, aiming at 0.98 | 0.928, since small groups pass by chance |
| Mixtures in groups of 96, aiming at 0.98 | 0.962 in five runs with four seeds |

The script now has 0.999, 1.000 and 1.000.

**Cost.** On 70,000 sentence embeddings, 2% to 3% more CPU at `k` 10, and 20% more at `k` 1.

**Tests.** `hard_searches_between_easy_ones_have_their_own_effort_or_none` (0.54 without the groups) and
`only_a_small_k_takes_the_effort_of_mixtures_that_look_like_the_real_queries`.
