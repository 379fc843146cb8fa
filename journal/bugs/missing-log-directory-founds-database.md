# Bug: a single node without `log/` started as an empty database

Found by an independent tester of the rejoin fixes (a model). It took the loss of the whole directory before the first checkpoint.

**Cause.** All evidence of an earlier log was in `log/` or in the checkpoint.

**Fix.** The cluster version in `LOCK` shows that a log has run. With it, and with no segment, checkpoint or peer seed, the node
refuses to start. Directories at cluster version 1 lack that evidence.

**Test.** `a_single_node_does_not_start_without_its_log_directory`.
