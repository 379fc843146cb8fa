# Bug: a restarted index node does not join a new cluster while a seed is silent

Status: open

Found by an independent tester of the identity fixes (a model). After a restore, one seed without a node keeps it out.
Under 0.2.0 it joins.

**Cause.** It leaves its stored cluster only if all seeds name the new one, because a silent seed may be the old
cluster ([bug 7](forwarder-uses-removed-member-url.md)).

**Attempt.** Commit 985c230 stored the URLs of the members, and joined a cluster that answered at all of them. That
[joined an unrelated cluster](stale-member-list-joins-other-cluster.md), which is worse than waiting, and was undone.

**Why it is open.** In both cases the node has the same files, and gets the same answers from its seeds. Only the operator
knows whether the old cluster is gone. The error names the remedy, an empty directory.

**Test.** `tests/known_bugs/timing_dependent/index_node_never_joins_restored_cluster.py`, as an expected failure.
