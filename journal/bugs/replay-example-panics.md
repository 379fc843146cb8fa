# Bug: the documented benchmark of the interfaces panicked

Found by a developer (a model) who ran every example. `time_operations.py` stopped at its first cell, because `replay_requests` panicked with
`No rustls crypto provider is configured`.

**Cause.** The example built its own HTTP client. The workspace selects no default TLS provider, and CI compiled the example without running it.

**Fix.** It uses `create_http_builder`, like the commands.

**Test.** `http_job_creates_its_client_and_refuses_an_empty_request_list` failed before the fix. `time_operations.py` prints its whole table.
