# Bug 9: in a rolling upgrade, `delete_if` was acknowledged and skipped

Independent testers of recorded histories and of the clients (models) found it. A write with `delete_if` through an
upgraded index node or the Rust client applied its upserts and deleted nothing.

**Cause.** Release 0.1.0 skips the unknown protobuf field, and only upgraded log nodes checked the cluster version.

**Fix.** A connection learns its node's release before it sends a request, and refuses such a write for 0.1.0 with
`FAILED_PRECONDITION`. Index nodes use the same connection. The Python client now also refuses before it sends.

**Cost.** None beyond the refusal. A gRPC caller without these clients must not send the field to 0.1.0, whose binary cannot change.

**Tests.** `first_release_gets_no_delete_that_it_would_change` (`client`) failed without the fix.
`a_delete_that_version_1_would_change_is_refused` (`upgrade`) uses the released binary. Both scripts pass.

**Review.** A second tester (a model) showed that an index node of 0.2.0 passes the field on to 0.1.0. For nodes before
0.3, both clients now judge by the cluster version in the status. `an_older_release_is_judged_by_its_clusters_version` and
`test_older_release_at_version_1_gets_no_conditional_delete` failed before; the tester's script passes.
