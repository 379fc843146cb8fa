# Bug: a wrong replica served indefinitely against two intact ones

**Found by:** An independent tester of the fixes to checksums and space alarms (a model).

**How it showed:** One replica returned by a state transfer while another was stopped, which then started with a damaged
vector. All three stayed `disputed`, and the damaged one answered strong reads. The fix of bug 11 caused this.

**Cause:** The copy could be verified only with the damaged replica, and that could be outvoted only by a verified copy.
The votes alone cannot tell this from a damaged source and its copy.

**Fix:** A checkpoint stores the checksum of the rows in memory. A start that loads other rows stores
`checksum-load-mismatch`, and any majority then outvotes that node. Letting a copy inherit the verification of its
source was rejected: a fault of the source since its last comparison would replace the right rows.

**Costs and limits:** At cluster version 3, the checksum follows the log state of a checkpoint. A replica that applies
an entry wrongly, while the third is an unverified copy, is still only disputed.

**Tests:** `a_copy_and_its_source_outvote_a_replica_that_loaded_other_rows_than_it_saved` failed before the fix. The
script passes.
