# Bug: one damaged record on the only disk blocked the recovery for good

Found by an independent tester of operations (a model). Two of three replicas had lost their disks, and the third had one damaged string. Every state transfer failed at that row, and without one no quorum could delete it.

**Cause.** A transfer needs every row, and only a single node could give a row up.

**Fix.** The receiver's log names the cause. If the operator creates `rows/accept-damaged-records`, the source loads placeholders as a single node does, and saves them without a quorum. The operator then accepts its load mismatch.
The node does not decide that itself: the disk may only have a passing error, and a replica with the row may return.

**Cost.** Two restarts of the source. Each accepted row has a wrong vector or string until it is overwritten.

**Test.** `an_operator_can_make_a_replica_load_placeholders_until_they_are_saved`, `tests/known_bugs/fixed/damaged_record_blocks_refill.py`.
