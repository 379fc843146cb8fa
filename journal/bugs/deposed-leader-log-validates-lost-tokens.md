# Bug: the recovered log of a deposed leader made the tokens of lost writes valid

Found by an independent tester of client histories (a model). A leader was cut off under load, and `proceed-without` later recovered its log.
Tokens of 55 to 69 of about 200 lost writes got status 200 without their rows. Release 0.2.0 has the bug too.

**Cause.** A token is valid up to the last recovered timestamp. The deposed leader kept appending entries at its current clock, later than
its successor's first writes, and the recovery committed them.

**Fix.** An entry's timestamp is the time at which a quorum last confirmed its leader, which precedes any successor's election. A new leader
also starts above the clock readings that it has received, if they are within 500 ms of its own. That covers a predecessor with a fast clock.
A successor that has restarted has no such reading, which is [a separate bug](slow-clock-validates-lost-tokens.md).

Accepting only tokens up to the last entry known to be committed was rejected: it refuses tokens of recovered writes, and needs a new log entry.
The first version of the fix froze the timestamps of a sole voter, and kept a leader's starting time after all clocks were set back. Existing tests found both.

**Cost.** The physical part of a timestamp trails the clock by up to a heartbeat interval (100 ms) and a round trip.

**Tests.** `a_recovered_log_of_a_deposed_leader_does_not_validate_lost_tokens`, `a_new_leader_starts_after_every_reading_that_is_near_its_clock`.

[The term in tokens](../decisions/log/token-terms.md) has since replaced this rule for clocks, and its unit test.
