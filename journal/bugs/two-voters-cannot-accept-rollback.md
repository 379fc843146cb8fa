# Bug: two voters could not accept a rollback

Found by an independent tester of the log (a model). Both nodes of a cluster returned to a copy, detected that, and [waited for an operator](shortened-majority-hides-lost-writes.md). No command ended the wait.

**Cause.** `proceed-without` needed a voter that does not answer and a quorum of the rest, which two voters cannot provide.

**Fix.** If all voters answer and the coordinator waits for an emptied majority, the command accepts members of that majority. It starts an epoch in which every voter takes part, so the tokens of lost writes get `INVALID_TOKEN`.

**Cost.** None.

**Test.** `two_voters_that_have_lost_the_newest_entries_accept_a_forced_recovery` in `crates/log/tests/cluster/lost_logs.rs`.
