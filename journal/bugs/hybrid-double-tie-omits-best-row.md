# Bug: a hybrid search omitted its best rows if both rankings tied

Found by an independent tester of queries (a model). Of 2,000 rows, 300 had the query's vector, 300 its text, and 10 both. An exact search omitted 6 of those 10.

**Cause.** [Only the rows of one ranking were scored for the other](hybrid-ties-ignore-vector.md). A row that both rankings had dropped among its ties was never a candidate.

**Fix.** If both rankings end in a tie, the rows that tie by text join the text ranking, and are then scored by vector. An exact search takes all of them.
Any other search takes the best 1,000 by text, so that its cost is bounded, and can miss the rest. The manual says so.

**Cost.** Only such a search pays: a further text search and up to 1,000 vectors, or with `exact` the vectors of all tied rows. In a sharded cluster, the log node reads them.

**Test.** `a_hybrid_search_finds_the_rows_that_tie_in_both_rankings`.
