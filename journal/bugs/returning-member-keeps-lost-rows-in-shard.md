# Bug: a member that returned after `proceed-without` made an index node keep lost rows

Found by an independent tester of client histories (a model). Strong exact searches returned a lost row for 0.5 s, until the shard's checksum
discarded the copy. Release 0.2.0 has the bug too.

**Cause.** That of [the related bug](returning-member-relabels-lost-rows.md). The member's change stream carried the new epoch, so a healthy
log node later accepted the copy's position.

**Fix.** The change stream carries the epoch of the applied rows, and a node whose log has diverged answers no pull.

**Test.** `the_epoch_of_a_write_result_does_not_label_local_rows`.
