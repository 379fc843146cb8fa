# Bug: a connection refused deletes after the cluster version had risen

An independent tester (a model) gave the lead, and our test confirmed it. No release has this bug.

**Cause.** A connection of the Rust client or of an index node learns the cluster version of a 0.2.0 node from a status
response. After the version rose from 1 to 2, it refused `delete_if` until it happened to carry another one.

**Fix.** Before it refuses a write, the connection asks for the status and checks the write again.

**Cost.** A refusal takes one round trip.

**Test.** `a_connection_follows_the_cluster_version_of_an_older_release` (`client`) failed without the fix.
