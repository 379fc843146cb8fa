# Bug: a replica that was never `divergent` repeats a result from its damaged rows

Status: fixed

Found by the developer (a model) who fixed [the case of a divergent replica](repaired-replica-repeats-wrong-result.md), and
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

**Fix.** From cluster version 4, the leader [compares the voters' stored results](../decisions/rows/repeated-requests.md) for each
repeat. That entry also says why a digest of the results in the checksum was rejected.

**Tests.** `a_leader_with_a_wrong_stored_result_returns_that_of_the_majority` and
`a_wrong_result_gains_no_majority_from_a_state_transfer` both got a `deleted_count` of 0 before the fix.
`tests/known_bugs/fixed/disputed_replica_repeats_wrong_result.py` runs the first case on processes, and with `--replay` the second.
