# Bug: a follower with older versions of rows skips the memory check of an update

Found by an independent tester of the store fixes (a model). A just resumed follower committed an update that took the
other replicas to 1.6 to 1.9 times an injected memory limit.

**Cause.** Only staged writes are checked, and the choice to stage trusts the sizes in the local snapshot. This is a
remaining case of bug 21.

**Fix.** The node asks the leader for the rows' size before it decides, and adds the difference to the cost. It skips that
only if it is at most 1 s behind and the write has at most 7 updates, which fit one command at any size. Freshness alone
would not do, because a second of writes can widen thousands of rows.

**Cost.** A round trip to the leader and its quorum for each write with 8 or more updates, and for every update on a
lagging node. Below cluster version 3 the leader cannot be asked.

**Replaced.** That measurement could be outdated too. [A bound in the command](queued-updates-abort-replicas.md) now
covers this case, and the round trip is gone.

**Test.** `a_follower_with_smaller_versions_refuses_an_update_that_does_not_fit`.
