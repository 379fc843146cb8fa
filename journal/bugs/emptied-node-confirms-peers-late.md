# Bug: just after an emptied node has rejoined, two intact nodes cannot restart alone

Status: open

Found by an independent tester of the log (a model). An emptied node rejoined. Within about 1 s another node was killed, and the remaining two restarted with intact disks. They waited for the killed one. No write is lost, and the cluster recovers when that node returns. Earlier builds do the same.

**Cause, partly traced.** The emptied node's flush record lacked the confirmation of its intact peer. It appears 0.9 s late, which matches the retry interval of `confirm_record` in `crates/log/src/record_exchange.rs`.

**Tried.** Reading that function and the revocations did not show why the first attempt fails. No fix was attempted.

**Test.** `tests/known_bugs/timing_dependent/emptied_node_confirms_peers_late.py`, as an expected failure.
