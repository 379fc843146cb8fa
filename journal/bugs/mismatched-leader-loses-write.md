# Bug: a leader with a load mismatch acknowledges writes that are then lost

Found by an independent tester of the checksum fixes (a model). It needs damage that keeps a file's CRC. After a restart,
the damaged replica won the election and acknowledged conditional writes that the intact replicas refused. Two such
replicas also passed leadership to each other for up to a minute, and a restore into such a single node never ended.

**Cause.** The leader's rows decide each result, and a divergent leader handed over only at its next comparison, to any
voter.

**Fix.** A divergent leader answers `OUTCOME_UNKNOWN`. It still appends the commands, because an overwrite is the only
repair once all voters are divergent. It hands over only to a voter that reports no divergence and can follow its log. A
divergent sole voter refuses every command but the deletion of a collection. It uses `UNAVAILABLE`, because a final code
would deny that an earlier copy of the write was applied.

**Cost.** Writes have unknown outcomes until the handover. A single node takes none until its operator acts.

**Limit.** A replica that an overwrite has repaired [keeps the results that it computed earlier](repaired-replica-repeats-wrong-result.md).

**Tests.** `a_leader_with_a_load_mismatch_reports_no_result`,
`a_leader_with_a_load_mismatch_does_not_hand_over_to_another_such_replica`,
`the_load_mismatch_of_a_sole_voter_ends_with_its_loaded_collections`.
