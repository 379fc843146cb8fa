# Bug: a revived founder was not stopped if it reused its own term

Found by an independent tester of the rejoin fixes (a model). A founder that was restored without seeds later followed the real leader
with different rows, and led alone again at the next failover.

**Cause.** The copy elected itself in the term that the original had used, so different entries had equal ids.

**Fix.** A sole voter without a current flush record skips 1 to 16,384 terms at random. Independently, the leader compares each
member's membership with its own once a second, and reports a fork. The costs are that request, and jumps in a single node's term.

**Test.** `a_restored_sole_voter_does_not_reuse_a_term`. The leader's comparison has no test of its own.
