# Bug: a founding that failed once was not retried

Found by a review of the code (a model), and reproduced by a tester (a model). A new single node without free inodes kept running, and never became ready.

**Cause.** The failure to store the cluster version was only logged.

**Fix.** It is a storage failure, which the status shows and the node retries each second. This costs nothing.

**Test.** `a_founding_that_cannot_store_the_cluster_version_is_retried` in `crates/log/tests/cluster/failed_steps.rs`.
