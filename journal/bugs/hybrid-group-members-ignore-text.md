# Bug: the rows that filled a group of a hybrid search ignored the text

Found by a developer (a model) who [checked the documented limits](../decisions/system/admitted-limits-0.4.md). They were chosen by vector, even at `weight` 1. They all scored 0, so they were listed by id.

**Cause.** Such rows are in neither of the two rankings, and the rounds that fill groups were plain vector searches.

**Fix.** Each of those rounds is a hybrid search with the same weight. Its scores are scaled into a range below all earlier positive scores, so the groups keep their order.

**Cost.** Each such round also searches the text, and asks for at least twice as many rows by vector.

**Test.** `the_rows_that_fill_a_group_of_a_hybrid_search_are_ranked_by_both_scores`.
