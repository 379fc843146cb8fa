# Bug: a second leader stall within 3 s takes up to 2 s to fail over

Found by an independent tester of the store fixes (a model).

**Cause.** The first stall counts as a round trip for 3 s, and the ping timeout is twice the longest one. Raft's own
election used to bound that at 800 ms, until [the lease grew to 1 s](slow-links-stop-writes.md).

**Fix.** The ping timeout is at most 500 ms, or twice the shortest recent round trip if that is more. On a fast link a
follower thus suspects the leader after at most 612 ms, which overrides the lease. It also keeps watching for one lease
after its view has forgotten the leader, which happens from 700 ms on and used to end the suspicion.

**Cost.** None is known. Raft's own timers are unchanged, since openraft derives the lease from them: a split vote is
repeated after up to 1 s.

**Test.** `only_a_slow_link_extends_the_ping_timeout_beyond_the_limit`.
