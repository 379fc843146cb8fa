# Bug: a repaired replica offers a checkpoint that no peer can install

Found by an independent tester of the checksum fixes (a model). An overwrite ended the load mismatch of two replicas. The
third then lost its disk, and could not rejoin.

**Cause.** Their checkpoints still had the damaged rows and the original checksum.

**Fix.** The end of a load mismatch requests a checkpoint.

**Cost.** One checkpoint.

**Test.** `the_end_of_a_load_mismatch_replaces_the_checkpoint`.
