# Bug: the witness check trusts seeds that a stopped voter no longer awaits

Found by an independent tester of the membership fixes (a model). It is a regression of [the use of last known seeds](lost-zone-blocks-member-commands.md).
While r0 was down, r3 and r4 replaced r1 and r2. r0 returned with its intact disk beside the emptied r1 and r2, answered a strong count
with 0 of 10 rows, and acknowledged a write that the cluster never got.

**Cause.** Only a starting node stored reports, and only of its peers. The check therefore counted r3 and r4 as seeds of r0 in two cases:

- r0 had restarted last, without them. Nobody had stored its new seeds.
- r0 had marked them as removed in its upgrade, after its peers had stored its seeds and history.

**Fix.** A node sends its report to the voters before `is_voter` becomes true, and waits for a quorum or the end of the requests. It then
retries until each member has the report. The end of the log orders reports. Of two with the same end, only the common seeds count, so the node
reports again after the next entry. The check also takes the reports that a leaving voter has stored.

A report omits the seeds that its node has marked as removed in an upgrade. While `unknown-removals` exists, it names only members.

**Tests.** `a_stopped_voter_counts_with_the_seeds_of_its_last_run` and `a_seed_that_a_stopped_voter_takes_to_be_removed_is_no_witness`.

**Cost.** One round trip at each admission, and up to two writes of `member-history` on each peer. If a node rejoins without a new entry and stops
before the next one, its added seeds do not count, so a command may be refused.

**Limits.** No peer can know of seeds that were shortened while their node was stopped or partitioned. A peer writes a report to its disk just after
it replies. If it crashes in between, it gets the report at its next start, from any running node that has it.
