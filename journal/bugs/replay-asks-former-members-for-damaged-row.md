# Bug: a replay asks the members of its checkpoint for a damaged row

Status: fixed

Found by an independent tester of the fixes (a model); 472b1dc7 has it too. A cluster shrank to one node, which was killed before its next checkpoint and needed a damaged row for its replay.
It waited for the removed nodes, and served nothing. After a growth, a node instead finds no peer, discards its files and refills.

**Cause.** While the view has no members, `fetch_version` in `crates/log/src/transfer/repair.rs` used the checkpoint's membership, and a change of members causes no checkpoint.

**Fix.** It uses the newest membership in the log, as Raft does once it has started.
An independent tester of this fix (a model) found that a single node then lost a row which the removed nodes still served. It now asks them too, but does not wait for them.

**Cost.** The first repair during a replay reads the log after the checkpoint once more.

**Test.** `tests/known_bugs/fixed/replay_asks_former_members.py`, and the same with `--growth`; `replay_ignores_removed_nodes.py` beside it.
