# Bug: a hybrid search ignored its vector if over 40 rows tied by text

Found by an independent tester of queries (a model). 400 of 2,000 rows had one subject. In 19 of 20 exact searches, the row that was best by both scores was not among the 10 hits.

**Cause.** Each ranking has its best 40 rows, and a row that it lacks scores 0 for it. Among tied rows, those 40 were arbitrary.

**Fix.** If the first row beyond the text ranking ties with its last, the rows of the vector ranking are scored by text, and join the text ranking if they reach its last score. The same happens in reverse if the last two rows of the vector ranking tie.
The manual now states the length of the rankings. Tied rows that are both beyond the vector ranking still get equal scores.

**Cost.** A hybrid search with such a tie tokenizes up to 40 rows, or 2 × `k`. A first version did so without a tie too, which a tester found up to 100 times slower on texts of 40 KB.
With such texts and `k` 10, 100 and 500, an optimized debug build takes 1, 2 and 4 ms without a tie, and 33, 115 and 310 ms with one.

**Tests.** `a_hybrid_search_finds_the_best_row_among_many_that_tie_in_one_ranking`.
