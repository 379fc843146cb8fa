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

The new cluster could name the one whose backup it has restored, but that does not separate the cases. A test copy that is restored
at the URL of a replaced member would name it too, while the original is down for a moment. The index node would then acknowledge
writes that only the copy has. A timeout has the same fault, because the original can be down for longer.

**Test.** `tests/known_bugs/timing_dependent/index_node_never_joins_restored_cluster.py`, as an expected failure.
