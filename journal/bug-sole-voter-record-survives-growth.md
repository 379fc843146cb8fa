# Bug: a founder that returns to its machine from before a growth leads alone

Status: open

Found by a reviewer of the rejoin rule (a model), and reproduced in a test of the log. A single node stops on machine A, moves to machine B
under the same URL, and grows to three voters. A has not rebooted. If the node starts there again while the others are down, it acknowledges
writes without the later rows, although its seeds name the others.

**Cause.** A sole voter confirms its own flush record, and asks each seed only once.

**State.** On A, the disk, the record and the silent seeds are exactly those of a single node that was restarted with its future members as
seeds, which must serve. So the only fix is to wait for the seeds in both cases, in `restore_fence_when_due`. That was not applied: it would also keep
a single node down after an abandoned `member add`, and after an upgrade with a stale seed.

**Test.** `a_founder_that_returns_to_its_machine_from_before_the_growth_waits_for_its_seeds`, as an expected failure.
