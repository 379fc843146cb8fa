# Bug: searches missed a new row near the mean of all rows

Status: fixed

Found by an independent tester of recall (a model). After one zero vector was written among 200,000 unit vectors under `l2`, half of the searches missed their best hit for 12 s.

**Cause.** The row is nearer to most queries than the rows of their own topic, but it is stored in two lists of arbitrary topics. Only the recall alarm reacted, after about 100 samples.

**Fix.** Each vector index keeps [the 32 rows nearest to the mean](../../crates/index/src/central_rows.rs), among those within half the median distance from it, and every search scores them.
A row is tested when it is inserted. After a load, or once half of the rows have changed, a scan of all lists finds them again, so no file changes.
A row that is central to only some topics, or beyond the 32, still depends on the alarm.

Learning such rows from sampled searches was rejected: a sample is taken for each 512 searches.

**Cost.** One distance for each inserted row, and up to 32 for a search. Embeddings of equal length have no central rows.

**Test.** `a_new_row_near_the_mean_is_found_at_once_and_after_a_restart`, in `crates/index/tests/engine/rare_searches.rs`.
