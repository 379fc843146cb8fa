# Bug: recall was 0.2 to 0.4 if a filter excluded the query's large topic

Found by an independent tester of queries (a model), with `{"topic": {"$ne": 0}}` on a wide topic of 11,500 rows. Release 0.3.0 has 0.999.

**Cause.** A few rows of other topics have their second entry in that topic's lists. The search found `k` of them early and no better ones in the next lists, which looks like a finished search.
The samples of the stopping rule hide at most 1,000 rows.

**Fix.** If the rows of the first lists pass the filter under a quarter as often as others, the rule is not consulted until the search has met as many allowed rows as 64 average lists have.
The tester's script then has at least 0.999 on six new nodes, against 0.24 to 0.77 on four of six.

A delete of the topic had the same effect until its rows were removed: 0.18 to 0.78 for the next 50 searches. So an unfiltered search applies that test too, if two of four rows in its first lists are invisible.
A search that tests its filter on columns does not notice deleted rows in this way.

**Cost.** An unfiltered search tests the visibility of four more rows. Such a search scans the lists of the excluded topic and 64 more. A filtered search without columns tests about 64 more rows. A filter that passes far fewer rows than
the attribute index estimates is treated in the same way, and can scan a large part of the lists.

**Test.** `a_search_does_not_end_within_a_large_topic_that_its_filter_excludes`.
