# Bug: a replica that was never `divergent` repeats a result from its damaged rows

Status: open

Found by the developer (a model) who fixed [the case of a divergent replica](bug-repaired-replica-repeats-wrong-result.md), and
reproduced by another. A replica replays a log entry with damage that keeps its CRC. A delete by filter returns a `deleted_count`
of 1, but removes nothing there. A delete by id then makes the rows equal. Once that replica leads, a repeat of the first
`request_id` within 125 s returns 0. The repeat applies nothing.

| The replica applies both deletes | Wrong repeats | Without the damage |
|---|---|---|
| In a dispute, while the third replica is down | 3 of 3 | 0 of 1 |
| In the replay, before any comparison | 3 of 3 | 0 of 1 |

**Cause.** Each replica stores the results that its own rows give, and the checksum does not cover them.

**Failed attempt.** Storing `OUTCOME_UNKNOWN` in a dispute too, as a divergent replica does, removed the wrong count in the first
case. But both sides of a dispute have that state, so the intact leader also answered the repeat of an acknowledged write with
`OUTCOME_UNKNOWN`. The second case was unchanged, because no comparison precedes it. The change was dropped.

**Not tried.** A fix must compare the results themselves. Adding them to the checksum is not enough: intact replicas can store
different ones, since a repaired replica has `OUTCOME_UNKNOWN` and a checkpoint of cluster version 1 has no counts. An overwrite
would also no longer end a dispute.

**Test.** `tests/known_bugs/timing_dependent/disputed_replica_repeats_wrong_result.py`, as an expected failure. `--replay` shows
the second case.
