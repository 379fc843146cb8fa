# Bug: one damaged record stops a single node for good

Found by an independent tester of release 0.4.0 (a model). One byte of a long vector changed on the disk of a single node. Once training, a delete by `$match` or a backup had
read it, the node restarted and refused every later start, although its other rows were intact.

**Cause.** A reader that cannot fail asks the peers for the row. Without peers it left the marker `rows/damaged`, and the next start treated the file as corrupt.
A replica did the same, and discarded its files, if its peers had deleted the row and its own log took over 5 s to reach that delete.

**Fix.**

| Reader | Now |
|---|---|
| An index, or other background work | Waits until the row is deleted or overwritten, as it does for a silent peer. Skipping the row would give wrong answers. Deletes pass the index backlog meanwhile. Indexes [no longer wait](damaged-row-blocks-all-indexes.md). |
| A dump, an update, a `delete_if` or a step of a staged write, on a node without peers | Fails with `FAILED_PRECONDITION` before a command that needs the row is in the log. |
| A logged command, as in a replay | Leaves the marker after 5 s. A single node then loads the row with placeholder content, which is a load mismatch that the operator can accept. Refusing the command could lose a confirmed write. |

The sample of central rows, which every start reads, is background work too.

**Limit.** A replica still refills from its peers if a delete by filter needs a damaged string, and they have already deleted the row. Nothing tells it whether that filter matched.
That is the intended repair, as for any corrupt file: a peer has answered with later rows, and the rejoin rule treats the replica as emptied, so no write is lost.

**Cost.** A single node with records reads an updated row twice, on another thread.

**Test.** `a_single_node_refuses_writes_that_need_damaged_rows_and_recovers_after_their_deletion`, `a_single_node_whose_log_needs_a_damaged_record_has_a_load_mismatch`,
`a_backup_of_a_damaged_record_fails_and_leaves_a_single_node_running`, `a_reader_outwaits_an_idle_writer_for_the_expiry_of_a_row_that_no_peer_has`.
