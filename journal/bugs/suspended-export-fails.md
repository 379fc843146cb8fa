# Bug: an export that was suspended for over 60 s failed

Found by an independent tester of the export fixes (a model). After SIGCONT, the command blamed a node that was still sending. Nothing was lost.

**Cause.** The [timeout for a silent node](backup-hangs-on-silent-node.md) counted the time in which the command did not run.

**Fix.** It counts 60 waits of one second. A long dump can still fail, because the node waits only 60 s for its reader.

**Test.** `suspension_of_the_process_is_no_timeout`.
