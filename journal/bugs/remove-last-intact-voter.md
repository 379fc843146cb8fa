# Bug: `member remove` dropped the last intact voter beside a dead one

Found by a review of the code (a model), and reproduced by a tester (a model). Of four voters, two had a load mismatch and one was dead. The removal of the fourth succeeded, and no node had the right rows afterwards.

**Cause.** The guard took a voter that did not answer to be intact.

**Fix.** Unless the leader remains and is intact, a remaining voter must report intact rows within 5 s.

**Cost.** Such a refusal takes those 5 s.

**Test.** `a_removal_that_leaves_only_divergent_and_stopped_voters_is_refused` in `crates/log/tests/cluster/checksums.rs`.
