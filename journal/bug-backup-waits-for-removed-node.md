# Bug: `backup` and `export` wait 20 s if the first URL is a removed node that still runs

Status: open

Found by an independent tester of the operator's tools (a model). The backup succeeds after the delay. Release 0.2.0 has
the bug too. Leaving the removed node out of `--url` avoids it.

**Cause.** `Dump::open` in `crates/transfer/src/dump.rs` tries the URLs in order, each with a strong read of 20 s, although
the status of the removed node shows that it has no leader.

**Why it is open.** It was found too late for a fix to be tested, and none was tried. Nodes with a leader could be asked first.

**Test.** `tests/known_bugs/timing_dependent/backup_waits_for_removed_node.py`, as an expected failure.
