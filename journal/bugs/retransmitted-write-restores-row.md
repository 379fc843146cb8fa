# Bug: a retransmitted write without a `request_id` restores a deleted row

Status: fixed

Found by an independent tester of release 0.4.0 (a model). The packets of one client connection were dropped for 1 s. The caller's upsert timed out, so it closed the socket, repeated the upsert
on another node and deleted the row. Its kernel then retransmitted the first copy, which restored the row in 12 of 12 rounds.

**Cause.** A node dated a write by its arrival, and this one arrived after the delete.

**Fix.** A write [must have a `request_id`](../decisions/log/required-request-id.md).

**Test.** `tests/known_bugs/fixed/retransmitted_write_restores_deleted_row.py`.
