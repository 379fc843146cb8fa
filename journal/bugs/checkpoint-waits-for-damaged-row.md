# Bug: a checkpoint that met a damaged record stopped a single node

Found by an independent tester of the [fix for damaged records](damaged-record-stops-single-node.md) (a model). After a large delete, a checkpoint moved the remaining records, of which one was damaged.
Writes of another collection, or a pause of 6 s, then ended in a load mismatch. If the operator deleted the row, writes failed for about 45 s.

**Cause.** The checkpoint waited for the row's repair or deletion, and the writer waited for the checkpoint. Any reader took a running checkpoint and 5 s without a new timestamp for a stalled writer.
After the deletion, the checkpoint thread waited for a checkpoint.

**Fix.** Shrinking the files skips a damaged row, and hands it to the scrubber for repair. If damage appears between that check and the copy, the checkpoint thread does not wait for itself.
Other readers no longer count a running checkpoint as a stall, and a stall is measured in attempts, which a pause of the process does not advance.

**Cost.** A moved record is read once more. A record file does not shrink past a damaged row until that is repaired or deleted.

**Test.** `shrinking_the_files_skips_a_damaged_record_until_its_row_is_deleted`.
