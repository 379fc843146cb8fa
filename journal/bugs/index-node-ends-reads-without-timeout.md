# Bug: an index node ended a running `count` after 1.1 s although it had no `timeout_ms`

An independent tester (a model) found it. A log node answered the same request after 3 s.

**Cause.** The index node took the default timeout as the deadline of the whole read. On a log node it bounds only waiting.

**Fix.** Past that deadline the index node sends no further copy, but waits for those that are running while their log
nodes answer pings. Retries and hedges carry no timeout either.

**Cost.** A late retry can wait for its own second, so such a read can wait for up to 2 s in all.

**Test.** `a_read_without_a_timeout_runs_while_its_node_answers_pings` (`client`) failed without the fix. The tester's script passes.
