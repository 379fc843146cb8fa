# Bug 102: another thread's slow upload made an applied write raise `INVALID_ARGUMENT`

Found by an independent tester of the clients (a model). Retries were queued behind an upload that exceeded the
node's 30 s.

**Cause.** The status that ended a stream was given to every unsent request. The Rust client does not do this.

**Fix.** The status is used only if the node never accepted the stream. Otherwise unsent requests get `UNAVAILABLE`
and are retried.

Both clients had one more case: their own refusal to send a delete to release 0.1.0 ignored an earlier copy on a
newer node. It now gives `OUTCOME_UNKNOWN` then.

**Test.** `test_status_of_an_established_stream_is_not_given_to_unsent_requests`, and
`retry_that_reaches_the_first_release_leaves_the_outcome_open` in both languages, failed before the fix. The
tester's script passes.
