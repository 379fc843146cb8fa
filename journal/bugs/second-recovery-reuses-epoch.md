# Bug 16: a second `proceed-without` reused the epoch

Found by an independent tester of the operator's tools (a model). The token of a lost write was accepted, and the search
returned a deleted row.

**Cause.** The new epoch was the highest known one plus 1, and no answering node knew of the first recovery.

**Fix.** The epoch is at least the time in Unix seconds, and a token of an epoch that the cluster does not list gets
`INVALID_TOKEN`.

**Cost and limits.** The command takes one more second. The numbers keep two recoveries distinct, but [do not order
them](../decisions/log/epoch-branches.md).

**Tests.** `a_second_forced_recovery_refuses_the_tokens_of_an_epoch_that_it_never_saw` in
`crates/log/tests/cluster/outages.rs` failed before the fix. The script passes. An existing test expected epoch 1, and
now expects the higher epoch that the command returns.
