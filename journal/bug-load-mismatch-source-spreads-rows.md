# Bug: a replica that loaded changed rows sends them as a checkpoint

Status: open

Found by an independent tester of the store fixes (a model). It needs damage that keeps a file's CRC, a lagging replica,
and the intact one down. Two of three replicas then return the wrong vector, in a lasting dispute.

**Cause.** `Markers::get_state` ignores the load mismatch, and an installation does not compare the checkpoint's stored
checksum.

**State.** No fix was tried. Both checks look local.

**Test.** `tests/known_bugs/timing_dependent/load_mismatch_source_spreads_rows.py`, as an expected failure.
