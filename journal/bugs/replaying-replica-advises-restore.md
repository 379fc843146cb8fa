# Bug: a replica with a load mismatch advised restoring a backup during its replay

Status: fixed

A lead of an independent tester (a model). The status of such a replica gave the advice for a single node, although its peers would rebuild it.

**Cause.** The node lists no members until its replay ends, and the status took that for a single node.

**Fix.** Until then, the seeds decide.

**Test.** `only_a_single_node_with_a_load_mismatch_is_told_to_restore_a_backup`.
