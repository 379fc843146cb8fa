# Bug: An empty `$nin` list passed the guard of deletes, and deleted every row

Status: fixed

**How it showed:** `{"delete_filter": {"team": {"$nin": []}}}` left 0 of 100 rows. A job sends that when its list of
values to keep is empty. `"delete_filter": null` succeeded and deleted nothing.

**Cause:** The guard folded only `{}`, and took every condition on an attribute for one that a row can fail. Over HTTP,
`null` was read as an absent field.

**Fix:** The guard folds empty lists too, in linear time. It then searches for a row that fails the filter
(`filter/src/tautology.rs`), which also refuses `a = 1 or a != 1`. The search has a step limit, since
the problem is coNP-complete. It accepted the filter at that limit, which was [another bug](long-tautology-deletes-all-rows.md). The check runs before the log, so
logged commands keep their effect.

**Rejected:** Refusing every empty `$nin`. `{"user": 7, "tag": {"$nin": []}}` is a sound way to delete one user's rows.

**Tests:** `ambiguous_deletes_are_refused`, and `a_filter_is_a_tautology_exactly_if_every_row_passes`, which compares the
search with an enumeration of rows.
