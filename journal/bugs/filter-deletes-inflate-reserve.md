# Bug: small deletes by filter reserve gigabytes of disk

Status: fixed

A `delete_filter` counts 16 bytes for each slot toward the next checkpoint, because its replay may scan all slots. That cost
went into the counter of unsaved bytes, which sizes the file `reserve`: 4.8 MB for each delete in 300,000 rows, and 3.2 GB in 200M.
The file shrank only on a low disk.

The replay cost now has its own counter, which only makes a checkpoint due. The reserve also shrinks once its excess is above the required free space,
which repairs the file of an earlier release.

Test: `filter_scans_make_a_checkpoint_due_but_need_no_disk_space`.
