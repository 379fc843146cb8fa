# Bug: a later epoch on a node of 0.2.0 counts as another branch

Status: fixed

Found by an independent tester of recovery (a model). After two lossless forced recoveries, only a node of 0.2.0 had the second
epoch, and an upgraded node the first. They elected no leader, and `proceed-without` timed out. It came from the
[rule on branches](../decisions/log/epoch-branches.md).

**Cause.** 0.2.0 does not report what its epoch descends from. Only a confirmed leader lifted the refusal, and that needed the
refusing node. Admission also compared a node's report with its earlier ones under a lower term, and then restarted, which
discarded the waiver.

**First fix.** The upgraded node asks the other for its own last committed entry, with a request that all releases answer. If it gets
the entry, it adopts the epoch. A report replaces those of the same log under a lower term.

**What remained.** If the node of 0.2.0 has purged that entry, the cluster waits until that node is upgraded, as the status advises.
Nothing is lost. Only its checkpoint has the evidence then, and it offers that only while its vote names a leader. Trusting the
higher number would [stop a healthy majority](mixed-recoveries-stop-majority.md).

**Former tests.** `a_descendant_epoch_of_the_released_build_is_no_branch` and
`a_node_that_is_an_epoch_behind_recovers_with_the_released_build` in `crates/cli/tests/upgrade`.
`a_descendant_epoch_of_the_released_build_is_no_branch_after_a_purge` was an expected failure. Its write used to commit, in 2 of 42 traced runs, when all segment files were still present.
The test waited for the log's size metric, but a purged segment's file stays until a later segment reuses it, and a restart reads it again.
It now waits until the old files are gone.

**Resolution.** Nodes of 0.2.0 are [no longer accepted as peers](../decisions/system/upgrade-paths.md), and the code for them is gone.

**Test.** `a_peer_of_an_earlier_release_is_refused_with_the_instruction` in `crates/cli/tests/upgrade`.
