# Bug: a sole voter from an earlier release set its damaged rows aside

Found by an independent tester of the rejoin fixes (a model). At its first start of this build it rejoined a removed node, and counted 0 rows.

**Cause.** The absence of `log/sole-voter`, which earlier releases never wrote, counted as proof of peers. The same held for a damaged log.

**Fix.** Rows are set aside, or a log is cut, only if `log/member-history` shows other voters. The cost is that a member whose files
are damaged at its first start of 0.3 refuses to start, and must be emptied by hand.

**Test.** `a_sole_voter_of_an_earlier_release_counts_as_the_sole_copy`.
