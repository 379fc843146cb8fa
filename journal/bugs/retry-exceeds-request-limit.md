# Bug 103: a retry at exactly 32 MiB reported an applied write as not applied

An independent tester of the core (a model) found it in the Python client.

**Cause.** The retry had a longer frame id, and so failed the size check that the first copy had passed. The Rust client
left the id out of its check, although the node counts it.

**Fix.** Both clients count the longest possible id, and Python checks only the first copy. The largest request is up to 9 bytes smaller.

**Tests.** `test_retry_with_a_longer_frame_id_stays_within_the_limit` (Python) and
`write_that_a_longer_frame_id_would_oversize_is_never_sent` (Rust) failed without the fix. The script passed four times.
In one run, on overloaded cores, the write timed out with `OUTCOME_UNKNOWN`.
