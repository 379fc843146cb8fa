# Bug: a founder whose disk is from before the growth waits for an entry that never committed

Status: fixed

Seed 9 of `simulate --replicas=3 --seconds=10 --founders=1` showed it after an unrelated change had shifted the schedule. The voters were changing from {0, 1} to {0, 1, 2}. The leader, 0, flushed three entries that no peer got,
and restarted from a copy of its disk from its time as the only voter. No leader was elected again. No data was lost.

**Cause.** The copy had the marker `sole-voter`, and the flush record named the last lost entry. Every entry of a sole voter is committed, so the fence required that entry, and the node refused every candidate.
Both voter sets needed its vote.

**Fix.** The lost entry bounds the fence only while some voter set of the newest reported log is this node alone. Otherwise the node is treated like any member whose disk was rolled back.

**Test.** `a_rolled_back_founder_does_not_wait_for_an_uncommitted_entry_after_the_growth`.
