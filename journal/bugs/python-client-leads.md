# Bug: three smaller faults of the Python client

Leads of independent testers (models). `delete(collection, {"team": "x"})` deleted the row `team`, unclosed clients
kept their threads, and a large `get_by_ids` timed out.

**Cause.** Any iterable was taken as ids. Only `close` ended a stream. `get_by_ids` fetched 10,000 rows within 1 s,
and these could also exceed the response limit.

**Fix.** Mappings and tables are refused as ids. Streams end once a client and its sessions are unreferenced.
`get_by_ids` fetches 3,000 rows at a time, within 60 s.

The lead that 200 writes made 468 copies was not rerun. It fits the documented failover, which sends a copy through
another node and one to the new leader, all with one `request_id`.

**Test.** `test_keys_and_column_names_are_not_ids`,
`test_threads_end_once_a_client_and_its_sessions_are_unreferenced` and
`test_get_by_ids_requests_fit_the_response_limit_and_their_timeout` failed before the fix.
