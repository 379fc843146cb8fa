# What the correctness fixes of 0.3.0 cost

Three replicas with 3M × 64 rows ran one share each for 30 s, after 20 s of warm-up, on an idle 32-core VM. Each build alternated
three times with 43d0a14. Every run passed, with no failed request and no violation.

| Commit | Cores a replica | 43d0a14 beside it | Recall@10 | Search p99 | Write p99 |
|---|---|---|---|---|---|
| f8beda2 | 3.41, 3.01, 3.07 | 1.59, 1.64, 1.61 | 0.977 to 0.984 | 21 to 22 ms | 20 to 21 ms |
| 40433f3 | 3.00, 3.23, 2.85 | 1.84, 1.75, 1.74 | 0.978 to 0.980 | 20 to 21 ms | 20 ms |
| 9767a3a | 3.01, 3.57, 3.21 | 1.65, 1.63, 1.72 | 0.977 to 0.981 | 20 to 24 ms | 20 to 21 ms |
| 7952430 | 3.96, 3.81, 4.03 | 1.57, 1.73, 1.58 | 0.975 to 0.979 | 24 to 25 ms | 21 to 22 ms |
| 2bd526b | 4.28, 4.38, 4.33 | 2.06, 2.07, 2.01 | 0.976 to 0.980 | 25 ms | 20 to 21 ms |

43d0a14 had a recall of 0.959 to 0.970, a search p99 of 10 to 12 ms and a write p99 of 15 to 16 ms. A row takes 15 to 20 more bytes.
The time of the bulk load is within the spread of the runs.

For 42a9798 only the machine's CPU time was recorded, with the load and its generator: 1,021 to 1,137 s a run, against 604 to 671 s. Its recall was
0.977 to 0.979, its search p99 25 to 29 ms and its write p99 23 ms.

The fixes were not timed one by one. The likeliest cause is [the effort for hard queries](../../bugs/rare-unfiltered-query-recall.md), since
the recall rose. [Sixteen own rows](../../bugs/clock-jump-drops-own-rows.md) add to every search too. Filtered searches, shards and 768
dimensions were not timed.

## What the fixes broke

Each group of fixes went to a new tester, and nearly every tester found regressions from 0.2.0 in it, also in the second and third
round. Three kinds recurred:

- A guess about a file, such as aligned CSV or the order of names, fixed its script and changed valid input. Removing the guess worked better than refining it.
- A stricter estimate of memory blocked repairs that would have fitted.
- A rule that stops a node as diverged stopped healthy ones. Numbering epochs by the clock caused most of these.

The costs in availability are in the changelog.
