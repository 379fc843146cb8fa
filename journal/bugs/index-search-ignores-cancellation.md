# Bug: a search of the vector index ignored its time slice and its timeout

Status: fixed

Found by an independent tester of overload (a model), on 1.5M rows. A zero query under `l2` held an I/O thread for up to 1.1 s. A search whose filter
rejected all rows near the query held one for 0.3 s after it had been cancelled. Other clients' requests waited meanwhile.

**Cause.** The index never called `yield_thread`. Only the test of a filter did, and a cancellation then made it skip all rows. Without hits, the search went on to scan every list.

**Fix.** The [search](../../crates/index/src/partition/search.rs) yields after each scan of lists and before each 1,024 rows that it scores, and ends if it is cancelled.
That covers partial indexes and the index of outliers. A cancelled filtered search no longer lists its candidates for an exact scan.

**Cost.** A few readings of the clock for each search.

**Test.** `a_cancelled_search_scans_only_its_first_lists`, in `crates/index/tests/engine/cancellation.rs`. Before the fix it scored 129,786 rows in a collection of 40,000.
