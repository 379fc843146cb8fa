# Bug: the leader repeats a large append to a follower that refuses it

Status: open

Found by a developer (a model): the simulation's `returning-follower` scenario failed for 1 of 260 seeds. The leader had sent 4.5 of the 9 MB that the follower should pull from its zone.

**Cause.** The first append of a stream always came from the leader, with up to 1.5 MB of entries in that scenario. A follower that is starting refuses appends, and the leader opens a new stream every 100 ms.
In the failing run it sent that append three times. A follower that refused for 1 s cost it 15 MB. No write was at risk.

The first suspicion was that no relay is found for an append that ends with a new entry. A trace of the run showed no such append.

**Undone fix.** Commit b9c14bdb started such a stream with the same append without entries, and 300 seeds passed. An independent tester of the fixes (a model) then found that
one write of 3.7 MB stopped all commits on links of 8 Mbit/s, in 3 of 3 runs. By reading, the whole first append is the only fallback after a striped one has failed, and the probe let every retry be striped again.
That outage is worse than the wasted traffic, so the commit was reverted, with its test.

The next attempt is to send the probed append whole. A follower without disk space needs more, because it accepts an empty append and refuses the entries.

**Expected failure.** `tests/known_bugs/timing_dependent/leader_repeats_large_append.py` shows the follower without disk space, which got a write of 1.2 MB about 29 times in 3 s.
A follower that restarted while its peers did not answer got no repeats in that setup, for an unknown reason.
`a_returning_follower_pulls_from_its_zone` passes for its seeds, but a change of message timing can make one of them meet this bug.
