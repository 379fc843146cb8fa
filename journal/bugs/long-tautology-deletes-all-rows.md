# Bug: a long filter that every row matches passes the guard of deletes

Status: open

Found by a developer (a model) who [checked the documented limits](../decisions/system/admitted-limits-0.4.md). An `$or` of 18 pairs of equalities and three alternatives that
together match every row deleted 100 of 100 rows. With two pairs, it is refused.

**Cause.** The [search for a row that fails the filter](empty-nin-deletes-all-rows.md) stops after 131,072 steps, and then accepts the filter.

**Possible fix.** Refuse the filter at that limit. It was not tried.

**Test.** `tests/known_bugs/deterministic/long_tautology_deletes_all_rows.py`, as an expected failure.
