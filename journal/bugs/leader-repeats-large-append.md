# Bug: the leader repeats a large append to a follower that refuses it

Found by a developer (a model): the simulation's `returning-follower` scenario failed for 1 of 260 seeds. The leader had sent 4.5 of the 9 MB that the follower should pull from its zone.

**Cause.** The first append of a stream always came from the leader, with up to 1.5 MB of entries in that scenario. A follower that is starting refuses appends, and the leader opens a new stream every 100 ms.
In the failing run it sent that append three times. A follower that refused for 1 s cost it 15 MB. No write was at risk.

The first suspicion was that no relay is found for an append that ends with a new entry. A trace of the run showed no such append.

**Fix.** A stream whose first append has 64 KiB or more starts with the same append without entries. The entries follow only if the follower accepts it, and can then come from a relay.

**Cost.** One more round trip at the start of such a stream.

**Test.** `the_leader_repeats_no_large_append_to_a_follower_that_refuses_it` fails for each of its six seeds without the fix. `a_returning_follower_pulls_from_its_zone` is unchanged.

**Limit.** An independent reviewer (a model) noted that a follower without disk space accepts the empty probe and refuses the entries, so the leader still repeats them for it.
