# Bug 13: a stopped Raft instance's installation rolled back its successor's rows

**Found by:** An independent tester of the core (a model).

**How it showed:** After two stalled fsyncs and an I/O error, strong searches returned a deleted row.

**Cause:** openraft's state machine worker outlives its instance. Its queued installation replaced newer rows, and the
log was then applied across the gap.

**Fix:** Stopping an instance invalidates its state machine, which then neither installs nor applies. An entry that does
not directly follow the last applied one is an error that stops Raft; repeated and conflicting entries were skipped
silently before. Comparing positions alone would still let the old worker delete its successor's download.

**Tests:** The two tests in `state_machine.rs` failed before the fix. The script passed 2 of 2 runs.
