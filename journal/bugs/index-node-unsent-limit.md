# Bug 59: an index node had no limit on unsent responses

An independent tester of the limits (a model) found it. Sixty slow readers held 3.6 GiB.

**Cause.** `proxy_read` returned the log node's response without `admit_response`.

**Fix.** It calls that, so large responses beyond the limit get `OVERLOADED`. The log node has done the work by then.

**Test.** `index_node_refuses_a_large_response_beyond_the_limit` (`unsent_responses`) failed without the fix. The script passes.
