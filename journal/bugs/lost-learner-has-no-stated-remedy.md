# Bug: after a reboot the cluster waited for a lost learner, and named no remedy that applied

Status: fixed

Found by an independent tester of the operator's tools (a model). The new node of a `member add` died during its catch-up, and then the three voters rebooted. They waited for it as a seed.
The status told the operator to remove seeds that "are not members", but listed that node as one. `proceed-without r3` answered that no member was missing.

**Cause.** A silent seed that is no voter in any answering log is awaited on purpose: a later entry, which those disks may have lost, can have made it one. Only the operator knows, and says so by removing the seed.
The messages and the manual described that case by membership instead of by votes.

**Fix.** Both messages and the manual name the remedy for a learner, and `proceed-without` refuses its name with that remedy and its URL. The wait is unchanged, so the tester's script,
which expects `proceed-without` to end it, still exits with 1.

**Test.** `rebooted_voters_name_the_remedy_for_a_lost_learner_among_their_seeds` also follows the remedy, and finds the earlier write.
