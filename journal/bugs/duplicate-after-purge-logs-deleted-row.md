# Bug: a duplicate that arrives after `purge` puts a deleted row back into the log

Status: fixed

Found by the developer (a model) who fixed [duplicates during a purge](purge-leaves-late-duplicate.md). A paused
follower held a write that the client repeated elsewhere and then deleted. The purge failed for that follower only. When
it resumed and forwarded the write, the row was in the others' log again. A duplicate that was delayed before it reached
a node did the same after a purge that succeeded everywhere.

**Cause.** Duplicates are detected when applied, so their rows were logged. They stayed until the next purge.

**Partial fix, in 0.3.0.** At a requested purge, a start and a state transfer, a node records the newest time in its stored
`request_id`s. The leader looks up only ids up to that time. If one has succeeded or its result has been dropped, it
appends a command with that id and no rows. Applying it still decides the result. The parts of a staged write have no
id, so the receiving node does the same lookup [before each part](queued-duplicate-logs-purged-row.md).

**Why it is safe.** The replacement has a condition that never holds, in a form that both releases apply. All replicas get the same
entry, and a stored success or an expiry does not depend on the rows. If the lookup is wrong, as on a node whose history a forced
recovery has just discarded, the write gets `FAILED_PRECONDITION` and changes nothing. Beside a replica of 0.1.0 or 0.2.0, repeats
had the first commit timestamp under an old and a new leader, and no row returned.

A review found two faults in the first version, both by reading. The lookup followed the leader's start of its term, which could
change during the wait. And the lookup for a staged write ignored `timeout_ms`.

**Cost.** The leader reads each command's id and one atomic. A batch with an older id waits for the store's writer. If a
client's clock is ahead, the other clients' ids count as older for that long after a purge or a start, at most 125 s.

**What that left open.** The rows were still logged in these cases, of which only the first was reproduced:

- The duplicate is staged by a node that missed the purge. That node may lack the first result, and the leader cannot
  attribute the parts. Closing this needs the id in each part, which changes the log's format, or a catch-up before every
  staged write. Neither was tried.
- A node that missed the purge leads.
- A part is in transit to the leader during both passes of the purge.
- The purge was a periodic one, or the node was divergent when it applied the first copy.
- The first copy was refused, whose message is derived from the repeat's rows, or it expired at cluster version 1.

Purging again after a duplicate was not tried: the row would still reach the disk, and any retry could force state transfers.

**Tests.** `a_duplicate_after_a_purge_logs_no_rows` and `a_duplicate_of_a_staged_write_after_a_purge_logs_no_rows` failed
before the fix. The second also fails if a state transfer records nothing. Dropped results and clock jumps are in
`an_outcome_query_for_a_completed_request_has_the_result_of_its_duplicate`.

**Full fix.** The leader [looks up every id](../decisions/rows/repeated-requests.md) directly before the append. The record of
purges, the lookups before each part and the purge's second pass are gone.

| Case | Closed by | Test |
|---|---|---|
| Staged by a node that missed the purge; a part in transit | Parts have the id. That needed no new format, contrary to the guess above: every command has the field, and 0.3.0 ignores it in a part. | `a_repeat_of_a_write_or_of_a_staged_part_logs_no_rows`, `a_staged_duplicate_through_a_node_without_the_first_result_logs_no_rows` |
| A node that missed the purge leads | A leader applies an entry of its term before its first lookup | `a_new_leader_that_has_not_applied_the_first_copy_logs_no_rows` |
| A periodic purge | The lookup does not depend on a purge | Those three, which have none |
| The first copy was refused, or applied while divergent | Any stored result counts. The leader derives a refusal's message from the rows in its memory. | `a_repeat_of_a_refused_write_logs_no_rows_and_keeps_its_message` |
| Expired at cluster version 1 | Leaving that version marks all older times as dropped | None of its own |

`tests/known_bugs/fixed/duplicate_after_purge_logs_deleted_row.py` runs the first case with a paused process.

**What has no fix.** A request of which the cluster has no record cannot be told from a new write, whose rows must be logged. That
is one without a `request_id`, or one whose first copy was refused before the log or for a time far outside the window.
