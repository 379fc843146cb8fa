# Bug 21: one small update of wide rows aborted every replica

**Found by:** An independent tester of queries (a model).

**How it showed:** Under a limit of 4 GiB, an update of 2,500 rows with 23,000 values each failed to allocate 2.8 GB.

**Cause:** The attribute index sorted all terms of one commit at once, at about 80 bytes each, and admission saw only
the request's size.

**Fix:** A run is sorted in pieces of 262,144 terms, which are merged. A staged write is refused unless five times the
stored size of its updated rows is free.

**Costs and limits:** The factor of five is an estimate, and only the accepting node's memory is checked.

**Tests:** `an_update_of_rows_with_many_values_fits_under_an_rlimit` and
`a_small_update_of_more_stored_bytes_than_fit_is_refused` fail with the fixes taken out. The former first passed without
the fix, because a search does not wait for the indexer. The script passes, with peaks of 1,200 MiB.
