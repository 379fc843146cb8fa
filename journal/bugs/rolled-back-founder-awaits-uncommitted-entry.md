# Bug: a founder whose disk is from before the growth waits for an entry that never committed

Status: fixed

Seed 9 of `simulate --replicas=3 --seconds=10 --founders=1` showed it after an unrelated change had shifted the schedule. The voters were changing from {0, 1} to {0, 1, 2}. The leader, 0, flushed three entries that no peer got,
and restarted from a copy of its disk from its time as the only voter. No leader was elected again. No data was lost.

**Cause.** The copy had the marker `sole-voter`, and the flush record named the last lost entry. Every entry of a sole voter is committed, so the fence required that entry, and the node refused every candidate.
Both voter sets needed its vote.

**Fix.** The lost entry bounds the fence only while the newest reported log has at most one other voter.

With two other voters, the next membership keeps one of them, so no later entry commits without a peer. That peer reports the entry or a later membership, unless its disk is old too.
Entries from the time as the only voter precede the growth, which a peer has stored. The bound is also absent after a reboot, so the promise for a minority of old disks never rested on it. `founder_model.rs` finds no loss in 739,347 states of four nodes and six entries, and finds the one below.

**A first fix lost writes.** Commit 1f3afaa7 dropped the bound with one other voter too, and assumed that a return to one voter needs that peer. It does not: the removal has one entry, which the remaining voter commits by itself.
The founder removed its peer, confirmed a write, and started from the old copy. The removed peer had the newest log, so both recovered the membership of two and accepted writes, although the flush record showed the loss.

**What still waits.** A founder with one peer cannot tell that history from a lost entry that never committed, so it waits in both, as in 0.4.0. The first fix's test required a recovery there, and was replaced.
The flush record would have to store whether the node was the only voter. A copy from the time of two voters has no marker, and so no such bound: that is [a revived membership](../../docs/internals/rejoin.md#limits).

**Tests.** `a_rolled_back_founder_does_not_revive_the_voter_that_it_has_removed` and `a_voter_can_commit_alone_unless_it_has_two_peers`.
