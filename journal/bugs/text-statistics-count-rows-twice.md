# Bug: BM25's statistics counted rows twice, and rows after the watermark

Found by a developer (a model), when `text_scores_do_not_depend_on_rows_outside_the_scope` failed once on a loaded machine. The best of 400 rows
scored 0.34096247 under a scope, and 0.33976382 in a collection with only these rows.

The scoped score was right. For the rows with only a term that every row has, the scores were 0.0017155 and 0.0008586, which are those of 400 and of 800
rows at the same mean length. So the search without a scope had doubled the row count and the document frequencies.

**Cause.** A search copies the tail, and then opens the segments. Rows that the indexer moves meanwhile are in both. The hits were deduplicated, but
the statistics were not. They also counted rows that were committed after the search's watermark. Which rows matched was right, but scores, their order and the
default weight of a hybrid search could be wrong, most of all just after a large write to a small collection.

**Fix.** A segment records the commit timestamp of its newest row, in memory only. If that is not before the tail, or is after the watermark, the statistics count only
those of its rows that are visible and not in the tail. The tail has only visible rows. Text, hybrid, grouped and sharded searches all
open their reader in `TrackedIndex::open_reader`. A scope already counted each visible row once.

**Cost.** A search visits each row of such a segment, and its postings of the query's terms. These are usually the newest, smallest segments. The time was not measured.

**Not changed.** The other segments still count deleted rows and old versions, as the manual says.

**Tests.** `a_row_that_leaves_the_tail_during_a_search_counts_once` runs the indexer at the search's yield point between the two steps.
`rows_that_are_indexed_after_the_watermark_do_not_count` gave the same two scores as the first failure.
`a_merged_segment_counts_no_document_of_the_tail_or_of_a_later_time` covers merges.
