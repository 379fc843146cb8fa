# Recall of each kind of search in mixed traffic

These runs preceded the rule of [predicted misses](predicted-misses.md) and the removal of the graph.

**Data.** 70,000 rows, with a new seed for each run.

- *Sentences* are from source comments and manuals, embedded with all-MiniLM-L6-v2 and not normalized. A tenant is a twentieth of
  the files. Off-topic queries are sentences about everyday life.
- *Synthetic* rows have 80 dimensions, in 600 nested topics of uneven size and width, with 4% outliers. A tenant is a twentieth of
  the topics. Off-topic queries are random directions.

**Traffic.** Real processes: one node, or a log node and two index nodes with 8 neighborhood shards. There are 39 kinds of search,
13 each at a `k` of 1, 10 and 100:

| Query | Filters |
|---|---|
| On-topic, not stored | None, a random 80%, a random 5%, all but the largest source, a tenant, a scattered tenant of 600 rows |
| Off-topic | None, a random 80%, all but the largest source, a tenant |
| Mixed: the mean of two on-topic queries | None, a random 80% |
| Mixed: the mean of one and a stored row (an outlier, in the synthetic data) | None |

Four common kinds ran alone for 40 s. Then came 40,000 shuffled searches, of which each other kind had 1%. Up to 600 searches
of a kind, from its first on, were compared with exact neighbors from NumPy.

**Result.** Each cell has the lowest mean of any one kind in its column, from a single run. Four runs did not end within 400 s on an
overloaded machine. The rows with * repeat those with 20,000 searches.

| Index | Data | Metric | Shards | Plain | Filter | Tenant | Off-topic | Mixed | `k` 1 | `k` 10 | `k` 100 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| partitioned * | sentences | `cosine` | 8 | 0.981 | 0.990 | 0.998 | 0.999 | 0.990 | 0.990 | 0.981 | 0.987 |
| partitioned | sentences | `cosine` | none | 0.985 | 0.995 | 0.986 | 0.986 | 0.991 | 0.995 | 0.985 | 0.989 |
| partitioned | sentences | `dot` | 8 | 0.987 | 0.995 | 1.000 | 1.000 | 0.988 | 0.995 | 0.988 | 0.987 |
| partitioned | sentences | `dot` | none | 0.974 | 0.994 | 0.998 | 0.994 | 0.983 | 0.998 | 0.974 | 0.982 |
| partitioned | sentences | `l2` | 8 | 0.985 | 0.993 | 0.996 | 1.000 | 0.995 | 0.993 | 0.985 | 0.989 |
| partitioned | sentences | `l2` | none | 0.974 | 0.994 | 0.993 | 0.994 | 0.992 | 0.997 | 0.974 | 0.980 |
| partitioned | synthetic | `cosine` | 8 | 0.997 | 0.998 | 0.992 | 0.993 | 0.993 | 0.993 | 0.992 | 0.999 |
| partitioned | synthetic | `cosine` | none | 0.999 | 0.998 | 0.986 | 0.986 | 0.987 | 0.995 | 0.986 | 0.990 |
| partitioned | synthetic | `dot` | 8 | 1.000 | 1.000 | 1.000 | 0.997 | 0.995 | 0.995 | 0.999 | 0.997 |
| partitioned | synthetic | `dot` | none | 1.000 | 0.996 | 0.997 | 0.990 | 0.999 | 1.000 | 0.995 | 0.990 |
| partitioned | synthetic | `l2` | 8 | 0.999 | 0.997 | 0.998 | 0.998 | 0.998 | 0.998 | 0.997 | 0.999 |
| partitioned | synthetic | `l2` | none | 0.999 | 0.995 | 0.988 | 0.991 | 0.980 | 0.995 | 0.986 | 0.980 |
| graph * | sentences | `cosine` | none | 0.994 | 0.996 | 0.987 | 0.987 | 0.977 | 0.995 | 0.977 | 0.988 |
| graph * | sentences | `dot` | 8 | 0.985 | 0.990 | 1.000 | 0.994 | 0.971 | 0.990 | 0.971 | 0.990 |
| graph * | synthetic | `l2` | none | 0.996 | 0.990 | 0.994 | 0.990 | 0.953 | 1.000 | 0.953 | 0.992 |
| graph | synthetic | `cosine` | 8 | 0.996 | 0.993 | 0.992 | 0.994 | 0.993 | 0.993 | 0.992 | 0.998 |

**Limits.** No run had more rows or concurrent writes. A rare kind that resembles common searches in every measure still shares their
effort. One such kind is [sampled by mixtures](../../bugs/best-hit-recall-after-other-traffic.md). Another is open, on
[the default index](../../bugs/partitioned-two-topic-recall.md) and on [a graph](../../bugs/graph-two-topic-recall.md).
The graph's results at `k` 1 were measured with mixtures, which it [no longer samples](../../bugs/graph-small-k-overloads.md).
The recall metric has [its own entry](../../bugs/sampled-recall-never-falls.md).
