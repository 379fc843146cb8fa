# Bug 109: LangChain inverted relevance on an `l2` collection

Found by an independent tester of the clients (a model). A threshold retriever dropped the identical note and
returned the unrelated ones.

**Cause.** Scores were converted by the constructor's `metric`, whose default was cosine.

**Fix.** Each relevance search reads the collection's metric, which costs one more read. A cached metric would be
wrong once the collection is recreated. A store without `metric` also adds to a collection of any metric.

**Test.** `test_relevance_follows_the_metric_of_the_collection` failed before the fix. The tester's script passes.
