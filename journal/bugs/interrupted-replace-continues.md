# Bug 124: an interrupted `member replace` still removed its member later

Found by an independent tester of the operator's tools (a model). A second replacement with the same new node then left
two members of three.

**Cause.** The leader ran the whole change, including the wait for the new node, apart from its caller. A voter was
accepted as a replacement.

**Fix.** At cluster version 3 the receiving node first asks only for the catch-up, and asks for the change of voters
only if its caller still waits. A change fails if the voters have changed since it was checked, and a voter cannot
replace another.

**Cost and limits.** The new node of an abandoned command stays a member without a vote until it is added or removed.

**Tests.** `a_replacement_whose_caller_leaves_during_the_catch_up_removes_no_member` and
`a_voter_cannot_replace_another` in `crates/log/tests/cluster/membership_guards.rs` failed before the fix. The script
passes.
