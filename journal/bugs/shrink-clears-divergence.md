# Bug: a shrink to a divergent replica made its wrong rows the only ones

**Found by:** An independent tester of the fixes to checksums and space alarms (a model).

**How it showed:** Both intact replicas were removed. After a restart, the divergent one was `consistent` and served its
damaged vector.

**Cause:** A change of members counted a divergent voter as up, and a sole voter was its own majority.

**Fix:** The leader refuses a change that leaves only divergent voters. A divergence ends only if another voter shares
the checksum.

**Costs and limits:** A leader that removes itself makes one more request. A divergent replica of release 0.2.0 is not
recognized.

**Tests:** `a_removal_that_leaves_only_a_divergent_voter_is_refused` failed before the fix.
`a_sole_voter_does_not_end_its_own_divergence` covers the rule. The script passes, because its second removal is
refused.
