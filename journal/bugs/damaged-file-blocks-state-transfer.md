# Bug: a replica with a load mismatch never finishes a state transfer

Found by an independent tester of the checksum fixes (a model). Beside two intact replicas, every installation failed its
checksum.

**Cause.** A download reused an own file with the offered name if its CRCs held, which was the damaged file.

**Fix.** A divergent replica reuses no own file. Neither does one whose last installation failed its checksum, which covers
a file that was damaged after the start.

**Cost.** Such a replica downloads the whole checkpoint, and needs the disk space for it.

**Test.** `a_state_transfer_does_not_reuse_an_own_file_with_other_rows`.
