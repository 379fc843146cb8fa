# Bug: the log of a deposed leader of 0.2.0 made the tokens of lost writes valid

Found by an independent tester of the log fixes (a model). In a mixed cluster, `proceed-without` recovered the log of a cut-off leader of 0.2.0.
About 32 of 600 tokens of lost writes got status 200 without their rows.

**Cause.** That of [the first such bug](deposed-leader-log-validates-lost-tokens.md): 0.2.0 appends at its present clock until its lease ends.

**Fix.** A new leader that knows a voter of an earlier release starts its term with an empty entry one lease (1 s) ahead of the clocks.
A successor that runs 0.2.0 itself still has the bug.

**Cost.** During an upgrade, a failover takes one more commit, and the physical part of timestamps then jumps 1 s ahead and waits for the clock.

**Test.** `the_successor_of_a_released_leader_writes_after_its_lease`.
