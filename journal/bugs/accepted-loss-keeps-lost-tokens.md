# Bug: accepting a loss on a sole voter kept the tokens of lost writes valid

Found by a tester who read the log's code (a model), and reproduced by a developer (a model). A single node with an older directory refused to start, and told the operator to remove a file.
Afterwards it accepted the lost write's token.

**Cause.** Removing the file removed the evidence, so the node continued in the same epoch. Only a new epoch invalidates tokens and shard copies.

**Fix.** The errors now tell the operator to create `log/accept-data-loss`. A sole voter with that file awaits its seeds, starts an epoch as `proceed-without` does, and removes the file.
That also works for an older copy that the node cannot detect.

**Cost and limits.** That start takes 1 s longer. Removing the evidence by hand, or a reboot before an older copy is started, still hides the loss.
An epoch at every start without a flush record would cover that, but would make each reboot end incremental backups, and hide a revived membership from its successors.

**Tests.** The two tests `an_accepted_loss_on_…` in `crates/log/tests/cluster/lost_logs.rs`.
