# Bug: a hybrid search with `weight` 1 fills a group with rows that lack the query's word

Status: fixed

Found by an independent tester of the clients (a model). A group had two further rows with the word, beyond the best 40 by text. An exact search returned two rows without it instead.

**Cause.** The rows of the ranking with weight 0 scored 0, but counted as members. The group was then full, so [no round filled it](hybrid-group-members-ignore-text.md).

**Fix.** Such a row is left out if its group has a row with a positive score, and the other ranking may have omitted rows. It can still start a group, or come back in a later round.

An independent tester of that fix (a model) found that a search grouped by an array then returned 1 of 5 groups. The rows with several values had been left out before the test
of whether such rows merge groups. That test now comes first, which `fixed/weighted_hybrid_loses_array_groups.py` covers.

With `weight` 0, a group could still [skip nearer rows](hybrid-group-skips-nearer-rows.md).

**Cost.** A grouped search with `weight` 0 or 1 can need a further round.

**Test.** `tests/known_bugs/fixed/hybrid_group_keeps_zero_score_rows.py`.
