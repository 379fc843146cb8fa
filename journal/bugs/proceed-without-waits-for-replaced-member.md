# Bug 25: `proceed-without` failed if a node had missed a replacement

Found by an independent tester of the operator's tools (a model). That node kept waiting for the retired member, which
the command could not name.

**Cause.** A node also required the voters of its own, outdated log.

**Fix.** The voters whose reports a node needs are those of the newest log's effective and committed memberships, for
admission and for `proceed-without` alike. Builds with cluster version 3 add the committed membership to their
description.

**Cost and limits.** If the newest log is on an earlier release, a node still requires its own voters.

**Tests.** `a_forced_recovery_includes_a_node_that_missed_a_replacement` in `crates/log/tests/cluster/outages.rs` failed
before the fix, and the script passed after it. Its replacement, with another member down, is now [refused](../decisions/log/membership-witnesses.md) unless
the seeds name the new node, as they do in the test.
