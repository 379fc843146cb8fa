# Bug: a duplicate that arrives after `purge` puts a deleted row back into the log

Status: open

Found by the developer (a model) who fixed [duplicates during a purge](bug-purge-leaves-late-duplicate.md). A paused
follower held a write that the client repeated elsewhere and then deleted. The purge failed for that follower only. When
it resumed and forwarded the write, the row was in the others' log again. A duplicate that was delayed before it reached
a node did the same after a purge that succeeded everywhere.

**Cause.** Duplicates are detected when applied, so their rows were logged. They stayed until the next purge.

**Partial fix.** At a requested purge, a start and a state transfer, a node records the newest time in its stored
`request_id`s. The leader looks up only ids up to that time. If one has succeeded or its result has been dropped, it
appends a command with that id and no rows. Applying it still decides the result. The parts of a staged write have no
id, so the receiving node does the same lookup [before each part](bug-queued-duplicate-logs-purged-row.md).

**Why it is safe.** The replacement has a condition that never holds, in a form that both releases apply. All replicas get the same
entry, and a stored success or an expiry does not depend on the rows. If the lookup is wrong, as on a node whose history a forced
recovery has just discarded, the write gets `FAILED_PRECONDITION` and changes nothing. Beside a replica of 0.1.0 or 0.2.0, repeats
had the first commit timestamp under an old and a new leader, and no row returned.

A review found two faults in the first version, both by reading. The lookup followed the leader's start of its term, which could
change during the wait. And the lookup for a staged write ignored `timeout_ms`.

**Cost.** The leader reads each command's id and one atomic. A batch with an older id waits for the store's writer. If a
client's clock is ahead, the other clients' ids count as older for that long after a purge or a start, at most 125 s.

**What is open.** The rows are still logged in these cases, of which only the first was reproduced:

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
`tests/known_bugs/timing_dependent/duplicate_after_purge_logs_deleted_row.py` shows the first open case, as an expected failure.
