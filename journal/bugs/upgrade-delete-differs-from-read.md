# Bug 10: in a rolling upgrade, a time filter read one row and deleted four

The changelog of 0.2.0 warned of it, and an independent tester of the documented limits (a model) showed it.

**Cause.** An upgraded node reads UUIDs, date-times and large integers by value. At cluster version 1 a delete must
enter the log as a command of 0.1.0, which compares text and floats.

**Fix.** `check_delete_filters` refuses a delete whose filter parses differently at version 1, with `FAILED_PRECONDITION`.
Log nodes call it, and so does every connection to a node of 0.1.0, which covers index nodes and the Rust client. The
Python client has no filter parser, and refuses a slightly larger set of operands by a pattern.

Reading as text until the version rises was not chosen: it would return wrong rows for a time filter.

**Cost.** Such deletes fail until the upgrade ends, and new clients refuse them for a cluster that runs only 0.1.0.
A node of 0.1.0 still accepts them from other callers, with the meaning of its own reads.

**Tests.** `a_delete_that_version_1_would_change_is_refused` (`upgrade`) and
`test_first_release_gets_no_delete_that_it_would_misread` (Python) failed without the fix. The script passes.

**Review.** A second tester (a model) showed that the fix refused the repeat of a delete that a node of 0.1.0 had applied.
Before refusing a write with a `request_id`, a node now commits an impossible condition under that id, which returns any first
result. That id then stays refused. `the_repeat_of_an_applied_delete_returns_its_first_result` failed before; the tester's script passes.
