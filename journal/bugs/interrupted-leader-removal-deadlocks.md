# Bug 23: a crash during the removal of the leader stopped all elections

Found by an independent tester of the operator's tools (a model). The old leader reported that it was not a member, and
all others waited for its log.

**Cause.** The leader took its own uncommitted entry as its removal, while the others' fences required that entry.

**Fix.** The voters whose reports a node needs are those of the newest log's effective and committed memberships, for
admission and for `proceed-without` alike. Builds with cluster version 3 add the committed membership to their
description. A voter thus campaigns until its removal is committed.

**Alternatives.** The review showed that requiring only the final voters is unsafe: the leaving leader can still count
an acknowledgement.

**Tests.** `a_restart_during_the_removal_of_the_leader_recovers` in `crates/log/tests/cluster/outages.rs` failed before
the fix. The script passes.
