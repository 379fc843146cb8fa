# Bug: a LangChain add of over 1 MiB was not atomic

Found by the developer (a model) who listed the manual's limits. Searches saw a part of the documents, and a failure left a part stored.

**Cause.** The store always used `bulk_load`, whose batches have 1 MiB or 4,096 rows.

**Fix.** An add that fits one request, of 10,000 rows and 32 MiB, is one write.
That alone failed 30 MB on a link of 700 KB/s, because a node waits only 30 s for a request. After a timeout the store therefore sends an unsatisfiable write with the same `request_id`.
That returns the first result, or else ensures that the add never applies, and the store then sends batches as before.

**Later.** An independent tester of that fix (a model) saw it fail on a slow link if the collection was new, or the timeout exceeded 125 s. The second write then got `NOT_FOUND` or `REQUEST_EXPIRED`.
The former now counts as not applied, the single write has at most 60 s, and any retryable error leads to batches. `test_first_add_that_fails_as_one_write_is_sent_in_batches` failed before.

**What remains.** A larger add, or a delete of over 10,000 ids, exceeds a node's limit for one write. A refusal would break programs that load a corpus in one call, so they stay split, and [report a partial result](langchain-partial-add-reports-not-applied.md).

**Cost.** On such a link, the add loses up to 60 s and is not atomic. In an outage, an add of over 1 MiB fails that much later.

**Test.** `test_add_that_fits_one_request_is_one_write` failed before the fix. `test_large_add_with_an_unknown_outcome_applies_once` covers the timeout.
