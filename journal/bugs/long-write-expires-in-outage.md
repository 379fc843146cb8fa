# Bug 120: a write with a long timeout got `REQUEST_EXPIRED` after a 130 s outage

An independent tester of the core (a model) found it in the Python client. The Rust client had it too.

**Cause.** The `request_id` was created once, and the cluster refuses one that is 125 s old.

**Fix.** Before a retry, a client replaces an id that it generated itself, if that is a minute old and no copy can have
applied. After a copy with an unknown outcome the id must stay, so such a write can still expire.

**Tests.** `old_request_id_is_renewed_only_if_no_copy_can_apply` and its Python counterpart failed without the renewal. The script passes.
