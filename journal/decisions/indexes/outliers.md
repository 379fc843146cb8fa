# Outliers have an index of their own, and the graph is removed

## Problem

The [rule of predicted misses](predicted-misses.md) and the efforts before it both [missed rare outliers](../../bugs/changed-queries-miss-rare-outliers.md).
For a query that is an outlier plus 0.8 times a topic, each list of the topic is at a squared distance of about 66. A list of outliers, whose centroid is
near the origin, is at 105, although it holds a row at 41. The search converges within the topic like any other, so no feature can predict that miss.

## Options

Only the last was built. The others were rejected by arithmetic.

| Option | Objection |
|---|---|
| Sample more queries beside outliers | The model cannot tell them from easy queries, so all would pay. |
| Subtract a list's radius from its score | An outlier that arrives late joins a compact list. 1,000 of them would make a third of all lists wide. Groups would need radii too. |
| Give each outlier its own centroid | That centroid is then an outlier within its group. |
| A second index | It costs two more entries for each outlier. |

An outlier's distance from its nearest centroid exceeds 1.25 times the 80th percentile of the rows'. Only a query that is as far from its own best centroid
searches the second index, so ordinary searches pay nothing. Outliers stay in the main index, so the second one is never saved, and placement does not know of it.

## Result

| Case | The rule alone | With the index of outliers |
|---|---|---|
| The bug's script, `k` 1 | 0.807 | 1.000 |
| With `--top-10` | 0.895 | 0.986 |

`recall_matrix` with 500 such queries on 200,000 × 64 rows in topics, plus outliers. Cells have the steady recall and thousands of entries.

| Topics; their noise | Outliers | `k` 1 | `k` 10 |
|---|---|---|---|
| 100; 0.3 | 20 | 1.000; 5 | 0.997; 5 |
| 20; 0.75 | 200 | 0.998; 48 | 0.976; 19 |
| 50; 0.1 | 1,000 | 1.000; 11 | 0.983; 7 |
| 20; 0.5 | 1,000 | 1.000; 31 | 0.994; 17 |
| 100; 0.2 | 30,000 | 1.000; 30 | 0.997; 26 |
| 50; 0.2 | 100,000 | 1.000; 78 | 0.996; 62 |

The last set has too many for the percentile, and enough for the samples. These runs still had the *coverage*, which ran a small `k` at an unusual
distance as a reference search. It seemed to serve the same purpose, and was deleted.

That was wrong. An independent tester (a model) found 0.93 at `k` 1 for a query between two topics whose offset is parallel to that of one ordinary row.
A test with 50% of isolated rows once had 0.91. So a small `k` runs as a reference search if its query is an outlier, which now includes any query beyond 1.8 radii
of its best list. Both cases then have 1.000. Unlike the coverage, that does not depend on earlier traffic. Its cost is that such queries never become cheap.

## The graph

Under the one rule, with the coverage, the graph had a recall of 0.740 in the bug's script, and 0.771 in its last 1,000 searches. It has no residuals
that would name its outliers. It also took [5 to 6 times the CPU](index-comparison.md), and needed three methods of `Reranker` for itself.
So `graph` now names the partitioned index. A stored graph is rebuilt from the rows. Commit 779815f has the last graph.

Three of its recall tests now run on the partitioned index. The test that a graph search becomes exact among deleted nodes now asserts the promised recall instead.
