# Bug: BM25's statistics counted deleted rows

Found by a developer (a model) who [checked the documented limits](../decisions/system/admitted-limits-0.4.md). A row scored 0.69 instead of 0.96.
Replicas rewrite segments at different times, so they could rank differently at one watermark.

**Cause.** A segment's statistics counted its removed documents, and the expired rows that older views kept from being removed.

**Fix.** The text index queues each expired slot until it is removed. A reader copies that queue, and then excludes those rows and the removed documents from the counts and lengths.
If over a sixteenth of the rows are queued, it tests the visibility of every document instead. No file changes.

**Cost.** A search visits all postings of its terms in each segment that has an excluded document. With 6% of 1M rows deleted, a query with the two most common words took 3.4 ms of CPU instead of 0.6.
Queries with rare words, and those before the delete, did not change measurably.
Opening a reader now waits while the index removes a batch or publishes a merge.

**Tests.** `deleted_rows_and_replaced_versions_do_not_count`, `scores_under_churn_equal_those_of_an_index_of_the_live_rows` and `rows_that_expire_after_the_watermark_count`.
