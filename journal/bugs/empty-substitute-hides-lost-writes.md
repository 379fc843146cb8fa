# Bug: an empty substitute for a missing member rolled the cluster back silently

Found by an independent tester of the log (a model). One of three disks was lost, and one was outdated. The manual said that an empty directory would do for the third member.
The cluster then recovered from the outdated disk in the same epoch, and a search with the lost write's token returned the row that it had deleted.

**Cause.** A round of reports completed once every voter had answered, however many logs were empty. Its safety argument assumes that only a minority has lost data.

**Fix.** No round completes while the voters with empty logs are a majority, and the status says so. The operator starts one with its former directory, or stops one and runs `proceed-without`, which starts an epoch.
The manual no longer recommends a substitute. Voters that have elected the first leader and have no entry yet do not count as emptied.

**Cost and limits.** Emptying a majority now always needs `--accept-data-loss`, also to abandon a branch, or if one of that majority never received the founding entry. Old and cut logs have [a later fix](shortened-majority-hides-lost-writes.md).

**Tests.** `an_emptied_majority_waits_for_a_former_directory` and `a_forced_recovery_of_an_emptied_majority_invalidates_lost_tokens` in `crates/log/tests/cluster/lost_logs.rs`.
`old_disks_of_an_abandoned_epoch_do_not_stop_the_node_with_the_newest_epoch` and `an_operator_chooses_between_branches_that_have_no_leader` expected two emptied nodes of three to recover unaided. They now expect the wait, and proceed without one.
The simulation counts a founder that has no entry yet toward its minority of lost disks.
