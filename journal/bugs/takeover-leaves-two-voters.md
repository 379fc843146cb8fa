# Bug 6: `member replace` under the same replica number gave two leaders

Found by an independent tester of the log (a model). A paused replica resumed after a new node had taken its number, and
an acknowledged write was lost.

**Cause.** A failed connection counted as proof that the old process had stopped, and the voter's URL changed without
joint consensus.

**Fix.** A number that a member has at another URL is refused. A node's status compares its URL with the listed one, not
only its number.

**Cost and limits.** Moving a replica takes a new number, or `member remove` and then `member add`.

**Tests.** `a_replica_number_is_reused_only_after_its_removal` in `crates/log/tests/cluster/membership_guards.rs` failed
before the fix. `takeover_leaves_two_voters` passes, and `moved_replica_still_reports_voter` ends at the refused
command. `members_are_added_replaced_moved_and_removed` relied on the takeover, and now removes the member first.
