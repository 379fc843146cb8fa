# Bug: an index node stayed in an abandoned epoch with a higher number

Found by a developer (a model), by reading. After two forced recoveries, the first under a fast clock, running index nodes
served no search, and answered valid tokens with `INVALID_TOKEN`.

**Cause.** An index node refused every log node with a lower epoch, and its copies got `NOT_READY` for theirs.

**Fix.** It follows a log node whose history lacks its epoch only if a quorum has confirmed that node since the index node
learned the epoch. That also keeps it from following an abandoned node. Its copies get `INVALID_TOKEN`, and are refilled.

**Test.** `index_nodes_leave_an_abandoned_epoch_with_a_higher_number` failed before the fix.
