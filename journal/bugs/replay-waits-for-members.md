# Bug: a node never starts if its log has an update of a damaged record

Found by a developer (a model), in a test for [another bug](damaged-record-stops-single-node.md). A replica was killed after some updates, and a record of those rows was damaged.
Every start then logged "the members are not known yet" and never became ready, although its peers had the rows. No release before 0.4.0 has record files.

**Cause.** Raft replays the committed entries before it publishes the members. The replay waited for a repair, and the repair for the members.

**Fix.** Until the members are known, a repair asks those of the row checkpoint.

**Cost.** None.

**Test.** `a_replica_repairs_the_records_that_the_replay_of_its_log_needs`.
