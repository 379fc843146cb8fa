# A search continues until few misses are predicted

One fitted rule replaces the [efforts](continual-calibration.md) and the [distance rule](stopping-rule.md). This entry describes its first version,
commit 5dbf1ad, which was [reverted](#why-it-was-reverted). It returned with an [index of outliers](outliers.md), and without the coverage and the graph.

## Problem

Each recall bug of 0.3.0 added a mechanism: classes, strata, groups, mixtures, a rule of hit ranks, and reruns from the first list.
From 32% to 42% of the searches of a replica share ran twice. It took 4.5 cores, against 1.8 for 0.2.0.

## Design

After each round, an index computes up to 16 features. Logistic regressions predict the misses, and the same search continues while any
is above its limit. The next round multiplies the work by (prediction / limit)^0.8, from 1.3 to 4.

| Prediction | Limit | Applies to |
|---|---|---|
| The missed share of `k` hits | 0.033 | Searches without a bound |
| A recall under 0.5 | 0.0005 | The same |
| The highest missed share at `k` 1 to 3 | 0.008 | A `k` below 10, or a threshold |
| The missed share within a bound | 0.015 | Later rounds on shards |

With `n` samples, the limits are divided by 1 + (400 / n)². A reference search scans 12 times the lists that held its hits, and at least 64 × lists^¼.
It gives the labels, and serves before the first fit and for features outside the sampled ranges. A graph reports an infinite reference work, which
selects an exact scan, so shared code does not know the kind of index.

A NumPy prototype chose the rule. Tuned until every kind had 0.95 on 3M × 64 rows, an on-topic search scanned 243,000 entries with a fixed count,
29,000 with the distance ratio of 0.2.0, 25,000 with hit ranks too, 14,000 with a linear prediction and 13,000 with a small network.

## Result

`recall_matrix --k 1,10,100 --random 0.5 --correlated --topics 0.6 --queries 500 --warmup-seconds 100 --seed 11`, one run each on a busy machine,
with c5b9f14 as *before*. Cells have the steady recall and thousands of entries. *After* lacks the coverage of small `k` (below),
and has 0.0015 as its second limit. The commit, after 45 s of searches, scans 19, 39, 47 and 9.7 in the first row.

| Kind | 3M × 64, `cosine` | 1M × 64, `l2` | 1M × 64, `dot` | MPNet 110,000 × 768 |
|---|---|---|---|---|
| On-topic | 0.984; 22 → 0.974; 18 | 0.980; 27 → 0.988; **33** | 0.992; 66 → 0.987; 43 | 0.969; 6.9 → 0.979; **8.4** |
| Near a row | 0.986; 27 → 0.976; 21 | 0.980; 30 → 0.983; 27 | 0.992; 67 → 0.982; 38 | 0.976; 6.1 → 0.981; **7.7** |
| Two topics | 0.979; 120 → 0.981; 77 | 0.995; 228 → 0.983; 124 | 0.987; 139 → 0.982; 94 | 0.973; 11 → 0.982; **13** |
| Off-topic | 0.976; 555 → 0.973; 285 | 0.973; 383 → 0.966; 187 | 0.984; 606 → 0.976; 273 | 0.984; 350 → 0.988; 266 |
| 60% of the topics | 0.996; 78 → 0.973; 26 | 0.992; 54 → 0.987; 40 | 0.996; 135 → 0.985; 49 | 0.999; 60 → 0.980; 11 |
| `k` 100 | 0.987; 96 → 0.972; 45 | 0.981; 93 → 0.982; 57 | 0.990; 170 → 0.982; 72 | 0.974; 23 → 0.976; 13 |
| `k` 1 | 0.996; 55 → 1.000; 50 | 0.996; 51 → 1.000; **69** | 1.000; 157 → 0.998; 120 | 0.994; 21 → 0.998; 18 |

The lowest of 252 cells, which include the phases after a load and a restart, was 0.964. **The gain for plain searches is far below the prototype's**, which
scanned 15,000 entries against 42,000. In the bold cells the rule scans more than before. These runs have no writes, and give the efforts 100 s to converge.
With 40 s and more filters, the efforts scanned 29,000 on-topic entries on the first set and 10,900 on MPNet.

## Each change by itself

| Change | Effect |
|---|---|
| Off-topic samples, a feature for hits in lists scanned for their band under `dot`, and a wider early margin, together | The first model's off-topic recall in a test rose from 0.944 to a pass. |
| The prediction of a recall under 0.5 | An independent tester (a model) found 0.73% of searches under 0.5 among groups of 12 similar rows, and 0.12% on 0.3.0. It fell to 0.02%. The on-topic entries above changed by −10% to +4%. |
| Coverage: a small `k` at an unusual distance runs as a reference search | Beside rare outliers, recall at `k` 1 rose from 0.80 to 1.000, and it is 1.000 on a graph. It came with twice the candidates for an isolated row. |
| More strictness if long traces still miss | Off-topic queries among near-duplicates at 384 dimensions had 0.914, and then passed. More lists cannot repair errors of quantization. |
| Traces ignore a refuted model | Its early ends had kept the next model at 0.81. |
| Pacing by CPU time, and a whole core while an imprecise model serves many searches | Not measured. Without it, an idle replica share took 3.06 to 3.50 cores from second 20 to 50, at a recall of 0.98. Efforts took 4.3 to 4.7, and 0.2.0 took 1.73 to 1.79. |

These were replayed on traces of eight data sets, with 170 and 1,300 samples, and not kept:

| Attempt | Work for stored rows |
|---|---|
| A hinge for each feature, which doubles the inputs | 0% to 9% less |
| Leaving the best hit out of the mean gap | Within 5% |
| Rounds that grow by at most 2.5 | Up to 24% less on large topics, and at most 4% on most sets, with more misses |
| A ridge penalty of 0.02 or 0.5 | The same |

## Why it was reverted

All 90 engine tests pass, and 15 scripts of earlier recall bugs passed on an earlier build. An independent tester (a model) still found regressions within 20 minutes.
Its scripts, `small_k_misses_rare_outliers.py` and `grouped_rows_exceed_low_recall_share.py`, are below `tests/known_bugs` in 5dbf1ad.
In the first, 0.5% of 200,000 rows are outliers, and queries between an outlier and a topic follow other traffic.

| Case | The rule, with a second limit of 0.0015 | 0.3.0 |
|---|---|---|
| `--top-10` | 0.895, with no recovery in 5,000 searches | 0.973 |
| `--noisy`: `k` 1, after traffic with equally distant hits | 0.807, with no recovery | 0.66 for 2,000 searches, then 1.0 |

The likely causes, from the code:

- An isolated row is the best of 24 random rows, so most such samples hold no outlier. The prototype's data had 4% or more.
- The model extrapolates to any search within the range of each feature. Efforts use a reference search wherever real samples are sparse.
- Once a kind has 32 audits, only one of 512 searches causes another. The detector of shifted distances was deleted.

Four unit tests of the commit fail too:

- Between two groups of 12 rows, 9 of 3,000 searches have a recall under 0.5, where 6 are allowed. Lowering the second limit from 0.0015 removed only one, so it should go back.
- An `extra_recall` of 0.02 raises the recall from 0.987 to 0.989, by less than the test expects.
- Two tests under `dot` exceed a new limit on the mean work. That limit and the expected rise were guesses.

## Not tried

- Coverage for every `k`, which is one condition in `StoppingModel::plan_round`.
- Taking isolated rows from the longest residuals of the index.
- Auditing each uncovered search at once, or restoring the detector of shifted distances.
- Keeping the efforts, but continuing a search instead of running it again.

## Limits

- A rare kind that resembles common ones in every feature and in its distance shares their prediction.
- A graph needs 256 exact scans for its first model, and is scanned exactly meanwhile.
- Sustained drift, small installations and more than 3M rows were not measured.
- A change to the features needs a new tag in the header of index files.
