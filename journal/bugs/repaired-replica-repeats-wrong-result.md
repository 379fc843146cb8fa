# Bug: a repaired replica repeats a write's result from its damaged rows

Found by an independent tester of the checksum fixes (a model). A delete by filter returned a `deleted_count` of 1. After an overwrite had repaired a
damaged replica and it became the leader, a repeat of the `request_id` returned 0. It needs damage that keeps a CRC, and a repeat within 125 s.

**Cause.** A divergent replica stores the results that its own rows give, and the checksum does not cover them.

**Fix.** While a replica is divergent, it stores `OUTCOME_UNKNOWN` as the result of each new `request_id`. The stored format already has that code.
A repeat still applies nothing. If that replica leads, or one that copied its checkpoint, the repeat gets `OUTCOME_UNKNOWN` until the id expires.

**Not covered.** A result that a wrong replica stores while it is not `divergent`: before the comparison, in a dispute, or in a replay after a crash
between its repair and its next checkpoint. That is [an open bug](disputed-replica-repeats-wrong-result.md).

**Test.** `a_repaired_replica_repeats_no_result_from_its_divergent_rows` in `crates/log/tests/cluster/checksums.rs`.
