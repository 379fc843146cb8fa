# Bug: a slow link to all nodes fails large writes

Status: fixed

Found by an independent tester of the clients (a model). A write whose upload needs 6 s exceeds a timeout of 10 s and
ends in `OUTCOME_UNKNOWN`.

**Cause.** Pings queue behind an upload, so the node counts as unreachable after 1 s. Both clients then send failover
copies over the same link. The Rust client's keepalive also closes the connection after 10 s.

**Attempt.** [Upload reports](keepalive-aborts-slow-upload.md) fixed both, but
[kept writes on one slow node](one-slow-node-fails-requests.md), so they were removed.

**Fix.** A report now has the received bytes, and is no answer, so other requests still avoid the connection. A write gets no copy while the rate of the
last second lets it, and everything ahead of it, arrive with a tenth of the timeout left. Nor does it get one on a connection that has a slow upload itself.
The node's largest HTTP/2 frame fell from 256 to 64 KiB, because only a whole frame shows progress. Below 64 KiB/s, the first report comes after the first copy.

**Tests.** `write_is_copied_only_if_its_upload_is_late_and_another_link_is_free`, `test_write_is_copied_only_if_its_upload_is_late_and_another_link_is_free` and
`a_slow_upload_outlasts_the_keepalive_and_the_timeout_of_a_bulk_write` replace the script and the expected failure.
