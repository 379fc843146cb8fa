# Bug: a removed index node took copies again after a pause

An independent tester (a model) gave the lead, and our test confirmed it.

**Cause.** The map forgets a leaving node after 5 s of silence, so its next heartbeat joined it as a new node.

**Fix.** The node remembers its removal until it exits, and reports it in the new field `IndexNodeReport.is_leaving`. It
returns as a leaving node. Older log nodes ignore the field. A node that restarts, or never received the map with its
removal, still joins as a new one.

**Test.** `a_removed_node_that_was_paused_takes_no_copy` failed before the fix.
