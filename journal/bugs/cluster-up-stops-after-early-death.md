# Bug: `cluster up` stopped a serving majority when one node died during a restart

Found by an independent tester (a model). The command stopped two healthy nodes and exited with 1.

**Cause.** Any exit before `cluster.json` was written failed the start.

**Fix.** That now holds only for founding. A restart prints the exit, and fails only if the remaining members are no
majority.

**Test.** `a_restart_fails_only_if_no_majority_of_the_nodes_runs` failed before the fix. The script passes.
