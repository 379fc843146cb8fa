# Bug: the surviving voter of an emptied majority refused `proceed-without`

Found by an independent tester of the operator's tools (a model). Two of three voters lost their disks while the third kept running.
The status asked for `proceed-without`, which that voter refused with "the members that do not answer are []". No data was lost.

**Cause.** An earlier fix took the emptied voters from the coordinator's own recovery cause. A node that has not restarted has none.

**Fix.** The coordinator derives them from the members' reports, with the function that a rejoining node uses.

**Test.** `a_voter_that_has_not_restarted_recovers_an_emptied_majority` failed before the fix. The tester's script passed in 3 of 3 runs.
