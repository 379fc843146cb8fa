# Bug: an abandoned epoch from a fast clock stopped the healthy majority

Found by an independent tester of the rejoin fixes (a model). A first `proceed-without` ran under a fast clock, and a second without its
disks. When the first one's node returned, the other two were marked as diverged.

**Cause.** Epochs are numbered by the clock, so the abandoned log outranked the serving one.

**Fix.** A starting node stops as diverged if a quorum has applied a lower epoch that it has skipped. While it recovers, it does not
depose the leader of an epoch below the one that it has applied.

**Limits.** The node must know that an entry of its epoch is committed. Tokens of the abandoned epoch get `NOT_READY`, not `INVALID_TOKEN`.

**Test.** `an_abandoned_epoch_with_a_higher_number_does_not_stop_the_majority`. The script passes.
