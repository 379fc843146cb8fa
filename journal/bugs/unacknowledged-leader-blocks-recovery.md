# Bug: a leader that no quorum had acknowledged blocked `proceed-without`

Found by an independent tester of the recovery fixes (a model). The leader died, a follower won the election, and the third node died within milliseconds. The survivor kept naming itself as the leader.
Writes waited for their timeout, and `proceed-without` failed with `the cluster has a leader`. Release 0.3.0 does the same.

**Cause.** `find_leader` counted a leader without any acknowledgement as recently acknowledged, for any length of time. `resign_when_stalled` took it for a follower, so it did not resign for late acknowledgements, low space or a stalled disk.

**Fix.** Both count the election as the first acknowledgement.

**Cost.** None.

**Test.** `a_leader_without_an_acknowledgement_is_forgotten_after_the_contact_timeout` in `crates/log/src/view.rs`.
