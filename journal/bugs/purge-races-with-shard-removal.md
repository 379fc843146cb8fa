# Bug: a purge on an index node failed with "Directory not empty"

It happened once in three sharded fault runs of 240 s, and the repeated purge succeeded. No release has the bug.

**Cause, found by reading.** A purge deletes the directories of copies that are not in the node's assignments. A new shard map replaces the assignments first, and then
stops the dropped copies, which still write files meanwhile. A new copy likewise creates its directory just before it is listed.

**Fix.** One lock covers both the change of the assignments and the deletion of directories.

**Test.** `a_purge_deletes_no_directory_while_a_dropped_copy_is_stopping` suspends the change of the map while a copy stops.
