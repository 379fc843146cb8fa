# Bug: just after an emptied node has rejoined, two intact nodes cannot restart alone

Status: open

The fix shortened the interval from 1 s to one round trip.

Found by an independent tester of the log (a model). An emptied node rejoined. Within about 1 s another node was killed, and the remaining two restarted with intact disks. They waited for the killed one. No write was lost.

**Cause.** The emptied node confirmed its peer's flush record, and then appended the log's old rejoin entries. One that names an earlier record of that peer revokes the confirmation.
`confirm_record` in `crates/log/src/record_exchange.rs` noticed that only at its next retry, up to 1 s later.

**Fix.** A revocation wakes that task. The rules for confirming and revoking are unchanged.

**Cost.** One request to the peer for each revoked confirmation. The confirmation is still absent for that round trip.

**Test.** `only_a_revoked_confirmation_wakes_the_record_exchange`. The tester's script, which depends on timing, passed 20 of 20 runs after the fix. It stays in `tests/known_bugs/timing_dependent`, because of that round trip.
