# Bug: a load mismatch goes unnoticed in a row with a long vector or string

Found by an independent tester of histories under faults (a model). A stored vector was changed so that no CRC-32 changed, like a bit flip in memory before a checkpoint.
The restarted replica returned it in 97 of 97 reads, and stayed `consistent`. That held for rows with over 256 dimensions or a string of over 256 bytes.
For other rows, and for all in release 0.3.0, the node is divergent and is rebuilt.

**Cause.** A start does not read records, so it takes such a row's content checksum from the file instead of computing it.
A record's CRC-32 is computed only at the checkpoint, from memory, and reads and the scrubber compared nothing else.

**Fix.** Changed memory reaches the files in two ways, and both are checked now. A checkpoint verifies the content checksum of each row whose record it writes,
and a compaction compares each row with the entry that it replaces. A difference fails the checkpoint. A log node then restarts from the previous one and its log,
so even a single node gets the right row back. An index node replaces the copy.

The scrubber, the installation of a checkpoint and the start of a shard copy verify the content checksum too. At a wrong row the scrubber restarts the process with the marker
`rows/damaged`. That start reads every record, and gives a wrong row the checksum of its content, which is an ordinary load mismatch.

**Limit.** A change of the file itself that keeps its CRC-32, as the tester made, is served until the scrubber reaches it: seconds in a small store, and days at 200M rows.
See [the open entry](record-with-colliding-crc-is-served.md).

**Cost.** One more hash of each new record, and a read of each compacted segment with records. Neither was measured. After the scrubber's find, one start reads all records.

**Test.** `a_checkpoint_refuses_a_row_with_records_that_has_changed_in_memory`, `a_marked_start_computes_the_checksum_of_a_changed_record_and_a_checkpoint_keeps_it`,
and `scrubbing_finds_a_wrong_record_with_a_valid_crc_and_the_replica_is_rebuilt`.
