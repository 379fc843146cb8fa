# Bug: a node with `log/` or `rows/` on its own volume could not set its files aside

Found by a developer (a model) by reading, after [a fix for such volumes](separate-log-volume-blocks-state-transfer.md). With a mount point, a node with corrupt or divergent rows exited at every start instead of rejoining.
With a symbolic link, it moved only the link. It then wrote to the wrong volume, and no purge reached the deleted rows on the right one.

**Cause.** The node renamed both directories, and removed `indexes/` itself.

**Fix.** Such a directory stays, and its files move into a subdirectory of it, which purges cover. That takes many renames, so the file `pending-quarantine` makes the next start finish an interrupted move. Of `indexes/`, only the content is removed.

**Cost.** One more small file is written during the move.

**Tests.** `linked_volumes_stay_in_use_and_are_purged` and `an_interrupted_move_is_finished_once` in `crates/node/src/quarantine.rs`. Mount points were checked with three processes, outside the tests.

**Limit.** An independent tester of the operator's tools (a model) found that a node which then returns to 0.3.0 keeps such a quarantine, while `purge` succeeds.
That release lists only the data directory. Copying the files there could fill a small system disk, so no fix was built, and the manual has a purge before the rollback.
