# Bug: a delete that 0.3.0 applied can get `INVALID_ARGUMENT` when it is repeated on 0.4.0

Status: fixed

Found by an independent tester of the write path (a model), in one of 2,859 repeats during a rolling upgrade. Release 0.3.0 accepts some filters that every row matches.
A repeat with the same `request_id` on an upgraded node is refused, with a code that means "not applied".

**Cause.** The node validates the filter before it looks up the `request_id`.

**Fix.** An invalid write with a filter and a `request_id` gets the first result of that id, if there is one. Until the node has applied the current cluster version, it logs a query for that result,
which also keeps a copy on an old node from applying later. Afterwards its own store has every such result.

**Cost.** Below the current version, such a refusal needs a quorum and uses up the `request_id`.

**Tests.** `a_refused_filter_does_not_deny_that_an_earlier_copy_applied`, and with a node of 0.3.0 `a_delete_that_only_the_released_build_accepts_has_one_result`, which failed before the fix.
