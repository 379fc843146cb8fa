# Bug: commands stayed with a first URL that had no leader

**Found by:** An independent tester of the operator's tools (a model).

**How it showed:** With a node that was cut off first in `--url`, `status` showed healthy index nodes as not ready, and
`member remove` failed. A removed node also showed its own state in the row of a successor with the same id.

**Cause:** Commands took the first node that answered, and `status` identified that node by its id alone.

**Fix:** Commands prefer the first node with a leader, and `status` takes the index nodes from such a member. It asks
the listed URL if the selected node reports that it is no member.

**Test:** `commands_do_not_rely_on_a_node_without_a_leader`.

**Cost:** None.
