# Bug: a delayed write undoes a delete that the leader has not yet applied

Found by an independent tester of client histories (a model). The leader was paused for 0.42 s. An upsert without a `request_id` timed out on one follower, and its caller deleted the row through another.
The delete was acknowledged, but the row was live in 3 of 10 rounds. A reboot of all nodes had the same effect.

**Cause.** The leader [compared a delayed write](../decisions/log/delayed-writes.md) only with applied entries. The end of a stall or an outage releases all held writes together, so the delete was in the same batch, or uncommitted.
An entry that was appended and applied at the end of a stall was also dated by that stall's start.

**Fix.** The leader also compares the write with its unapplied entries, and with the earlier commands of its batch. They count as changes at the time of their append. A copy with the `request_id` of
such a command is exempt, because it applies nothing. An applied entry is never dated before its append.

Dating a held change by its own position was rejected. After a stall, that position is the earliest time at which it can have been sent, and a write with a `request_id` has none.

**Cost.** If a fault holds several writes of one row for over 200 ms, those without a `request_id` get `UNAVAILABLE` unless they come first. An unapplied command counts even if it later fails.
A batch with a delayed write decodes the leader's unapplied batches.

**Tests.** `delayed_writes` in `crates/log/tests/cluster`.
