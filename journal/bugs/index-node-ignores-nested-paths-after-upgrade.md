# Bug: an index node ignores nested paths just after an upgrade

Status: fixed

Found before release 0.4.0. Until its next heartbeat, an index node could answer at a watermark after the entry that records
cluster version 4, and still read a dotted name in a filter as release 0.3.0 does.

**Cause.** The coordinator chose the meaning at admission, from its last heartbeat. It chose the watermark later, from its change streams.

**Fix.** If the versions read a request differently, the coordinator learns the version at the answer's watermark, and repeats the search if
that is newer. Sending the version in the change stream would not cover a coordinator without a copy.

**Test.** `crates/cli/tests/upgrade/nested_paths.rs` searches throughout an upgrade, and requires the meaning to be a function of the watermark.
