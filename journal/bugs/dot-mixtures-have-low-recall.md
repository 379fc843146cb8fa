# Bug: under `dot`, too many searches between clusters have a recall under 0.5

Status: open

At most 0.2% of top-10 searches may have a recall under 0.5. An independent tester (a model) measured that share over HTTP after a rebuild, on 300,000 × 64 rows in clusters of 25, in passes of 10,000 searches.
Cells give the mean and the worst pass. The mean recall was at least 0.96.

| Rows | Query | Global build | 0.4.0 |
|---|---|---|---|
| `clustered` of `recall_matrix`, 7 seeds | Between two clusters | 0.09%; 0.21% | 0.10%; 0.27% |
| | Between four | 0.09%; 0.21% | 0.07%; 0.23% |
| Each cluster scaled by a log-normal factor with σ 0.3, 4 seeds | Between two | 0.10%; 0.19% | 0.17%; 0.25% |
| | Between four | **0.20%; 0.32%** | **0.22%; 0.36%** |
| Each row scaled so, 1 seed | Both | At most 0.05% | At most 0.03% |

The cause is unknown, and no fix was tried. It has no test, because the excess is a few searches in 10,000.
