# Bug: a search among many near-duplicates is slow

Status: open

`recall_matrix` searched 300,000 text-like rows of 768 float32 dimensions, and 65,000 more that are one vector plus isotropic noise, at a cosine of 0.9. The queries were such vectors too. The target is 3 ms.

| Index | Recall | Entries | Rows scored | ms, on an overloaded machine |
|---|--:|--:|--:|--:|
| In all dimensions | 0.998 | 440,000 to 720,000 | 5,600 to 13,700 | 15 to 32 |
| [In a subspace](../decisions/indexes/projected-codes.md) | 1.000 | 560,000 to 1,230,000 | 41,500 to 59,600 | 73 to 108 |

The rows have no structure that lists could use, and two thirds of their differences are outside the subspace. In 3 ms a search can score about 3,000 rows. By the correlation of the estimates, that would give a recall near 0.7,
although the missed rows would be better than the returned ones by only about 0.0003. So the target needs either a tolerance in the promised recall, or codes in all dimensions for the rows of such clusters, like those of the outliers.

`a_search_among_near_duplicates_scores_few_of_them` in `crates/index/src/partition/subspace_tests.rs` is the expected failure. It has 12,000 such rows.
