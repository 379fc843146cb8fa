# Bug: a tenant's hybrid searches are slow after a large load

Status: open

`benchmarks/text/tenants.py` loaded 4M rows with text into one node on four cores. For the next 10 to 20 s, a hybrid search in a tenant of 10,000 rows cost up to 15 ms instead of 2, and up to 45% of 200 searches a second were refused.
That happened in two of three runs with 1,000 tenants, less with 100,000, and not without tenants. [The measurements](../decisions/text/tenants.md#whole-requests) have each phase.

The cost followed the size of the text index, so the one compaction thread was probably behind, and a search visited many small segments. No profile confirms that.
The next step is to merge on several threads, or to slow a load while merges are due.

It has no test, because it needs millions of rows and depends on timing.
