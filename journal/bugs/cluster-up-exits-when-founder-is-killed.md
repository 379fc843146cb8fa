# Bug: `cluster up` exited if a node was killed before the founding

Found by the developer (a model) who listed the manual's limits. The command stopped the other nodes and exited with 1.

**Cause.** The founding needs all nodes, and every exit counted as a wrong setting.

**Fix.** A node that gets SIGKILL during the founding is started once more, and the current step repeats. Any other exit, or a second one, still fails with the node's log, because it would recur.

**Cost.** A founding that is refused is reported 1 s later.

**Test.** `founder_that_is_killed_before_the_founding_starts_again` failed before the fix.
