# Bug: one damaged record stops a single node for good

**Found by:** An independent tester of release 0.4.0 (a model).

Status: open

**How it shows:** One byte of a long vector changes on the disk of a single node. Once training, a delete by `$match` or a backup had
read it, the node restarted and refused every later start, although its other rows were intact.

**Cause:** A reader that cannot fail asks the peers for the row. Without peers it leaves the marker `rows/damaged`, and the next start
treats the file as corrupt.

**Fixed part:** A dump on a node without peers now fails with `FAILED_PRECONDITION`, and the node keeps running. After the row is
deleted or overwritten, a backup succeeds. `a_backup_of_a_damaged_record_fails_and_leaves_a_single_node_running` tests that.

**Open part:** The indexes and the apply thread. No fix was tried. Without the marker they would restart the node in a loop, so a fix
needs a way to delete the row before they run, such as an offline command.

**Test:** `tests/known_bugs/timing_dependent/damaged_record_stops_single_node.py`.
