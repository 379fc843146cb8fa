# Bug: a replay asks the members of its checkpoint for a damaged row

Status: open

Found by an independent tester of the fixes (a model); 472b1dc7 has it too. A cluster shrank to one node, which was killed before its next checkpoint and needed a damaged row for its replay.
It waited for the removed nodes, and served nothing. After a growth, a node instead finds no peer, discards its files and refills.

**Cause.** While the view has no members, `fetch_version` in `crates/log/src/transfer/repair.rs` uses the checkpoint's membership, and a change of members causes no checkpoint.

**Tried.** Nothing yet. The newest membership in the log should replace it.

**Workaround.** Create `rows/accept-damaged-records`, or start the removed nodes.

**Test.** `tests/known_bugs/timing_dependent/replay_asks_former_members.py`, as an expected failure.
