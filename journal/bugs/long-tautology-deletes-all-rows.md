# Bug: a long filter that every row matches passes the guard of deletes

Found by a developer (a model) who [checked the documented limits](../decisions/system/admitted-limits-0.4.md). An `$or` of 18 pairs of equalities and three alternatives that
together match every row deleted 100 of 100 rows. With two pairs, it was refused.

**Cause.** The [search for a row that fails the filter](empty-nin-deletes-all-rows.md) stopped after 131,072 steps, and then accepted the filter.

**Fix.** At its step limit, the guard of `delete_filter` and `delete_if` refuses the filter as too complex. That alone would have refused ordinary
filters, such as 500 ranges and one negation, so the search changed too (`filter/src/tautology.rs`):

- It assumes the results that need no choice first, and branches only on alternatives that a missing attribute does not fail.
  A filter that a row without attributes fails needs no branch.
- A consistency check keeps only the widest ranges, and resumes a list at the key that last satisfied it.
- The limit is 4,194,304 smaller steps.

The guard runs before the log, so logged commands keep their effect.

**Cost.** A filter that some row fails can now be refused, if many of its alternatives have only negations and others contradict each other. Its
alternatives can be sent separately. A filter that reaches the limit occupies the thread that validates it for tens of milliseconds, instead of about one.

**Tests.** `tests/known_bugs/fixed/long_tautology_deletes_all_rows.py`, and in `filter/tests/tautologies.rs`: `a_tautology_is_recognized_among_many_alternatives`,
`a_filter_that_exhausts_the_step_limit_is_refused`, `long_lists_of_ids_tenants_and_ranges_are_decided` and `the_search_is_exact_over_several_attributes`.
