# Bug: four batches with long arrays in their filters abort a node that holds one row

Found by an independent tester of the limits (a model), with a read key.

**Cause.** A request was charged at the size of its text. A parsed filter can be over 40 times larger.

**Fix.** One pass over the text estimates the parsed size, which is charged before parsing, for searches, subqueries, counts, scans and deletes. The filters of running
requests may take an eighth of the memory. A request that exceeds this alone gets `INVALID_ARGUMENT`. Equal filters are parsed and charged once, or else the subqueries of one
search could refuse each other forever. Lists are allocated at their final length.

**Cost.** Two more passes over a filter's text. A list element is charged at 96 bytes, about twice what `$in` keeps, so a node of 2 GiB accepts 2.5 million in one request.

**Test.** `filters_are_charged_at_their_parsed_size`, `the_estimate_is_near_the_peak_memory_of_parsing`, `equal_filters_share_their_memory_and_others_wait_for_it`.
