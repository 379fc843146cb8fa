# Bug 110: LangChain's MMR search omitted a row that was being updated

Found by an independent tester of the clients (a model). The best hit was missing from 2 to 4% of the searches.

**Cause.** Vectors come from a second request, and rows that had changed by then were dropped.

**Fix.** The documents are the search's hits, which are one snapshot and match the filter. The second request
supplies only the vectors for the ranking, which can be newer. Repeating the search was rejected, since it need not
end on a busy row.

**Test.** `test_diverse_search_keeps_a_row_that_is_updated_meanwhile` failed before the fix. The tester's script
passes.
