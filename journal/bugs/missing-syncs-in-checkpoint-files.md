# Bug: three steps of erasure and installation lacked a sync or an eviction

Found by a developer (a model) who read every file operation of the store and the log. None was seen to cause damage.

| Step | Fault | Fix |
|---|---|---|
| Erasure | If the redo file's write failed after its rename, a retry patched the segment without a durable redo file | A directory sync before the patches |
| A failed installation | The removal of `installing` was not synced, so after a power loss it could name a later download | A directory sync |
| Moving downloaded files | A failed sync left their pages cached | `sync_file`, which evicts them |

The markers in `log/` and `rows/` were already synced in the right order.

**Tests.** `crates/log/tests/power_loss` replaces `fsync` and `fdatasync` in its binary. Before each call it records what
a power loss could leave, and restarts a node from each such state. It also fails a sync and checks the page cache with
`mincore`. `crates/log/src/sync_tests.rs` and `crates/node/tests/quarantine.rs` use the same recorder. The three error
paths above have no test of their own, nor has a sync that another of the same file or directory follows at once.

**Cost.** One directory sync for each erased segment and each installation.
