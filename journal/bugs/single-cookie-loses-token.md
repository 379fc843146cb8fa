# Bug: the documented single cookie lost the token of a write

Status: fixed

Found in a trial of release 0.3.0 (by a model). With one replica 2 s behind, 11 of 100 sessions missed their note.

**Cause.** A slow search overwrote the cookie of a save that it overlapped. The manual said to merge the tokens, but neither request has both,
and an HTTP caller could not merge at all.

**Fix.** [Lists of tokens, and one cookie for each token](../decisions/clients/token-lists.md). `examples/helpdesk` already merged under a lock.

**Test.** `clients/python/tests/test_overlapping_requests.py` executes the code in docs/reference/clients.md. With a single cookie its search misses the note.
`token_lists.rs` in the tests of `server` and `client` cover the lists.
