# Bug 70: only the first search of a batch was sampled

Found by an independent tester of queries (a model). One vector with three filters a batch had a mean recall of 0.91.

**Cause.** A query counted as a repeat by its vector alone, and the first offer after a pause always took the free entry of the queue.

**Fix.** The hash includes the filter and `k`. Later offers replace the newest entry by reservoir sampling. The script gives 0.992.
A search by id is now also sampled without its own row.

**Cost.** One atomic addition and one random number for each search.

**Test.** `each_search_of_a_batch_with_one_vector_is_sampled`: the second filter had 1 of 600 samples before.
