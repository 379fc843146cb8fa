# Bug: a Python write waited on three paused nodes

Found by an independent tester of the import and Python fixes (a model). A test had been weakened by making its
last running node the leader.

**Cause.** A fourth attempt could go only to a known leader.

**Fix.** It may also go to another node that answers, once all pending nodes have been silent for 1 s. The test has
its original form again.

**Test.** In that form, `test_request_continues_after_three_attempts_on_paused_nodes` failed before the fix.
