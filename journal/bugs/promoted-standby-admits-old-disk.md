# Bug: a promoted standby admits an old disk, and an acknowledged write is lost

Status: fixed

Found by an independent tester (a model), in 4 of 4 runs. Standby r3 is cut off while voter r1 moves to a second machine. It catches up from a checkpoint without reaching r1, and replaces r0.
r1 and r2 acknowledge a write. r2 stops, and r1 returns to its first machine, which has not rebooted. r3 confirms the flush record there, and the two elect a leader without the write.

**Cause.** A rejoin leaves fewer voters with a stale [confirmation](../decisions/log/flush-record.md) than an admission needs. That holds only for the voters and the quorum size at the time of the rejoin,
and the record model has a fixed membership. The first two rows below lost the write. The others were found by reading the code, and not reproduced on processes.

| How a stale confirmation came to count | Fix |
|---|---|
| A checkpoint skips the rejoin entry | Revoke all confirmations before the installation, so that no crash separates the two |
| A learner is outside every revoking quorum, and is promoted | Revoke all at the entry that completes the promotion |
| Two of six voters are silent during a rejoin by reports, and suffice among five | Revoke all at an entry that lowers the quorum size |
| A forced recovery waives a member, which returns | Revoke all at the first entry of an epoch, which also covers a minority recovery |
| Such an entry commits without the holder, and a third node reports it | Admission compares the holder's log with the newest one, and ignores its confirmations |

**Alternatives,** rejected on paper. Revoking at every membership entry would undo [bug 24](restart-during-dead-member-removal.md), because a stopped voter cannot be confirmed again.
Revoking at the joint entry of a promotion would stop three voters if one restarts as the replacement of another begins. It is not needed there: with an odd number of voters, the standby also raises the quorum size by one.
With an even number, its confirmations are ignored until the final entry.

**Cost.** A member that is down during one of these events loses that node's confirmation, until it has been admitted again.

**Tests.** `an_installation_revokes_all_confirmations` in `crates/log/src/transfer/base.rs`; `a_promotion_or_a_lower_quorum_size_revokes_all_confirmations` and
`the_first_entry_of_an_epoch_revokes_all_confirmations` in `wal/tests.rs`; `confirmations_from_before_a_promotion_or_a_lower_quorum_size_do_not_count` in `rejoin/confirmation.rs`.
The cluster tests cannot reproduce the whole sequence, because their partitions let greetings through. No model checks confirmations across membership changes.

The first version also ignored the confirmations of emptied replicas that had been admitted but had no log yet. Their only source could then not restart, which `damaged_record_blocks_refill.py` showed in 14 of 14 runs.
Those confirmations count again, because they were made after the admission. They can still be stale if such a replica is cut off through both a move of another member and a reduction of the quorum size.
