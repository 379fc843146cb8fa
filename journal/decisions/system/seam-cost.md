# What the seams and the fixes after 0.3.0 cost

The fixes of 0.3.0 doubled the CPU before anyone had timed them. These changes were therefore timed as they landed.

Three replicas on an idle 32-core AMD EPYC without AVX-512 VNNI, with `replica_share.sh --seed 770413 --warmup 20 --duration 30`.
Each pair of commits alternated. All runs passed, with no failed request.

| Commit | Contents | Cores a replica | Recall@10 | Search p99 | Write p99 |
|---|---|---|---|---|---|
| 6908806 | 0.3.0 | 4.81, 4.47, 4.87 | 0.976–0.979 | 28–42 ms | 22–43 ms |
| 3baeca7 | Typed slots, `score_batch`, the list of indexes, the collector, one search path, the lookup of repeats, unused text search | 4.33, 4.74, 4.29 | 0.976–0.977 | 25–30 ms | 21–25 ms |
| 6908806, a second time | | 4.61, 4.78, 3.98 | 0.977–0.978 | 25–34 ms | 22–26 ms |
| 7e82d66 | Also terms in tokens, the history for delayed writes, resumable transfers | 4.44, 4.08, 4.39 | 0.976–0.980 | 26–28 ms | 22–23 ms |

The runs of one commit differ by 9% to 20%, so they cannot show a smaller cost. [Instruction counts](../shards/one-search-path.md)
put the collector at 1,000 to 2,000 more for a search.

The leader takes 2.4 to 3.2 cores and each follower 4.5 to 5.8, so the mean understates a follower.
