# Bug: a write that a slow link still carries from a paused index node restores a deleted row

Status: fixed

Found by an independent tester of the write path (a model). An index node was sending an upsert of 2.8 MB without a `request_id` over a link of 12 Mbit/s. The node was paused, and one of the rows was deleted 1 s later.
The upsert then committed and restored the row. It did so without the pause too, in 5 of 5 rounds in all. This is a regression of [an earlier fix](bulk-write-passes-short-partition.md): 4104d282 refused the write, because it allowed only 0.25 s for each MB.

**Cause, from reading the code.** A transit is no delay while bytes keep arriving (`crates/log/src/arrival/transfer.rs`), however long it takes. The socket buffers keep sending for a paused node, so the log node sees no fault.

**Option.** Not tried: a limit on the measured allowance, which would refuse more writes on healthy slow links. A `request_id` prevents the bug.

**Fix.** A write [must have a `request_id`](../decisions/log/required-request-id.md). The delay detection and the script of this bug are deleted.
