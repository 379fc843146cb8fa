# Bug: a grouped hybrid search omitted the row that was the best by both scores

Status: fixed

Found by an independent tester of the clients and queries (a model). 300 rows in 3 groups had the query's vector, and one of them its word. That row was the first hit without `group_by`, and absent with it, even with `exact`.

**Cause.** [The text's rows are scored by vector](hybrid-ties-ignore-vector.md) if the vector ranking ends in a tie. A grouped ranking has several rounds. Its first was cut within a tie, but its end came from a later round, and had none.

**Fix.** If the vector ranking has later rounds, the text's rows are always scored by vector. This also covers a row that a round omitted without a tie.

**Cost.** Such a search reads the vectors of its text ranking too. In a sharded cluster, the log node does that. It was not measured.

**Test.** `a_grouped_hybrid_search_scores_the_vectors_that_an_earlier_round_omitted`.
