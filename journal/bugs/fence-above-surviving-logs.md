# Bug 28: an uncommitted entry of a failed member fenced the two others

Found by an independent tester of the log (a model). Both reported that they were catching up, and named no missing
member.

**Cause.** Their fences came from reports, which included an entry that only the third node had.

**Fix.** A node fetches each peer's record report with its description, and prefers its confirmed flush record to
reports. It still prefers a rejoin entry for 1 s if a peer names a leader. A fenced node without a leader names the
members that do not answer.

**Alternatives.** The review showed that falling back to a lower fence after storing a higher one loses writes.

**Cost and limits.** After reboots the nodes have only reports, and then wait for the third; see [bug
31](reboot-with-member-down-stops-majority.md). A node that its record admits can be a voter while it is still
behind.

**Tests.** `an_uncommitted_entry_of_a_stopped_member_does_not_fence_intact_nodes` in
`crates/log/tests/cluster/outages.rs` failed before the fix. The script passes.
