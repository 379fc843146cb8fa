# Bug: another secured cluster at one seed failed requests with `UNAUTHENTICATED`

Found by an independent tester of the clients (a model). A quarter of new Python clients failed their first request.

**Cause.** A node refuses a key before it shows its cluster, and both clients ended the call at the first refusal.

**Fix.** Such a refusal counts as a failed connection. It ends the call only if the request is pinned to that node, if
most members refuse and none is connected, or if [every connection has failed](revoked-key-reports-unavailable.md).

**Cost.** A wrong key is reported after a few attempts, not one. If one of two seeds is silent, that takes the 3 s
connection timeout.

**Tests.** `test_seed_that_refuses_the_key_fails_no_request` and
`key_is_reported_as_refused_only_if_no_other_seed_accepts_it`.
