# Bug: `cluster up` waits for a seed without naming it

Found by an independent tester of the membership fixes (a model). `cluster up --replicas 1 --seeds FUTURE` works once. The second start prints
only "waiting for" and the node's own URL.

**Cause.** A sole voter awaits its seeds at every start, and `cluster up` did not print the node's `recovery_cause`.

**Fix.** Each progress report also prints the cause of every node that does not vote. The wait stays, because the node may have grown on another machine.

**Test.** `cluster_up_names_the_seed_that_its_node_awaits`.

**Cost.** None.
