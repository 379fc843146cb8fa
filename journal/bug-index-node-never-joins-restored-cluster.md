# Bug: a restarted index node does not join a new cluster while a seed is silent

Status: open

Found by an independent tester of the identity fixes (a model). After a restore, one seed without a node keeps it out.
Under 0.2.0 it joins.

**Cause.** It leaves its stored cluster only if all seeds name the new one, because a silent seed may be the old
cluster.

**State.** The rule was kept, since it is part of the fix for bug 7. The error names the remedy, an empty directory.

**Test.** `tests/known_bugs/timing_dependent/index_node_never_joins_restored_cluster.py`, as an expected failure.
