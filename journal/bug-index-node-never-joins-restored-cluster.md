# Bug: a restarted index node does not join a new cluster while a seed is silent

Found by an independent tester of the identity fixes (a model). After a restore, one seed without a node keeps it out.
Under 0.2.0 it joins.

**Cause.** It leaves its stored cluster only if all seeds name the new one, because a silent seed may be the old
cluster.

**Fix.** The file `cluster-id` now also lists the URLs of the cluster's members. Once every seed has been tried and none
names the old cluster, the node joins one that answers at all those URLs. A silent seed that was a member may still be the
old cluster, so it keeps the node out, as [bug 7](bug-forwarder-uses-removed-member-url.md) requires. The error then names the remedy, an empty directory.
A file without URLs keeps the earlier rule.

**Test.** `a_silent_seed_keeps_the_previous_cluster_only_if_it_may_be_a_member` failed without the fix. The script passes.
