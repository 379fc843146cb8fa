# Bug: after a power loss, a single node misses the loss of its log's end

Found by an independent tester of the membership fixes (a model). With an older `flushed-end` and a truncated segment,
the node served 294 of 500 rows.

**Cause.** `flushed-end` is never flushed.

**Fix.** A node that is alone in a voter set syncs `flushed-end` after each frame, before it acknowledges the frame. The
two syncs cannot overlap, or a torn write would look like a loss. The file's directory entry was not synced either. With
other voters, the rejoin rule covers the loss.

**Cost.** A second fsync in each commit of a single node. On a loaded machine, the median of sequential HTTP upserts went
from 1.3-1.7 ms to 1.7-2.4 ms in three alternating runs. That is rough, because the two builds had different profiles.

**Test.** `a_single_node_detects_a_lost_log_tail_after_a_power_loss` keeps only what was synced. The tester's script put
an older `flushed-end` back by hand, which a power loss can no longer do. Rolling back both files stays undetectable,
like any older copy of a single node's directory after a reboot.
