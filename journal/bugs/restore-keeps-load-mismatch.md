# Bug: a single node stays disputed after the restore that its status asks for

Found by an independent tester of the store fixes (a model).

**Cause.** Only another voter or a state transfer ended a load mismatch.

**Fix.** A sole voter ends it once every collection that it loaded has been dropped or replaced by a restore, since no
loaded row remains then.

**Cost.** None. A restart between two partial restores makes all collections suspect again. Since [such a node serves no read](load-mismatch-serves-wrong-row.md), a restore into it
succeeds only after those collections are deleted.

**Test.** `the_load_mismatch_of_a_sole_voter_ends_with_its_loaded_collections`.
