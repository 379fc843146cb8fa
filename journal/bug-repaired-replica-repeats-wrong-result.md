# Bug: a repaired replica repeats a write's result from its damaged rows

Status: open

Found by an independent tester of the checksum fixes (a model). A delete by filter returned a `deleted_count` of 1. After an overwrite had repaired a
damaged replica and it became the leader, a repeat of the `request_id` returned 0. It needs damage that keeps a CRC, and a repeat within 125 s.

**Cause.** A divergent replica stores the results that its own rows give, and the checksum does not cover them.

**Why it is open.** No fix was tried. The replica would have to mark those results as unknown, which changes the format of checkpoints.

**Test.** `tests/known_bugs/timing_dependent/repaired_leader_repeats_wrong_result.py`, as an expected failure.
