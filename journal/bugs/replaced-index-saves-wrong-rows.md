# Bug: the save of a replaced index gives rows the terms of other rows

Found by a developer (a model) who repeated the fault tests on busy cores. In 2 of about 150 runs, a text search missed a row or returned one without
any query term, or a count with `$match` was off by one. The node had just loaded a saved text index. No release has the bug.

**Cause.** A save takes the indexes of a collection once, and later pins the rows for each. If `text_attributes` change in between, or a rebuilt attribute or vector
index takes over, the old index no longer loses its expired rows, and other rows reuse their slots. The image then paired the identity of a new row with the
postings of the expired one. A start, or a change back to the same `text_attributes`, loaded it, and the answers stayed wrong until that row changed.
A purge would have missed those postings too.

**Fix.** Each pin of a save fails unless the collection still has that index. Release 0.3.0 had this check, and the incremental images had lost it.

**Tests.** `the_save_of_a_replaced_index_gets_no_later_rows`. A node whose saving thread was delayed, under overwrites and changes of `text_attributes`,
gave a wrong answer in 3 of 4 runs of 100 s before the fix, and in none of 8 after it.

**Cost.** None: the successor writes its own image.

**The [count that was off by one](count-off-by-one.md)** had the same signs: one row, on a node that had loaded an image of the attribute index. This bug explains it
only if that node had rebuilt the index before, as it does when deleted attribute names fill its dictionary. That was not established, so the entry stays open.
