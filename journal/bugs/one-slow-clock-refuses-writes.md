# Bug: with one member down, one slow clock refused every write

**Found by:** An independent tester of the core (a model).

**How it showed:** After an outage of 130 s, two of three replicas restarted, one 10 minutes behind. Every `request_id`
with the correct time got `REQUEST_EXPIRED`.

**Cause:** Of two clocks the leader took the earlier. The restart had erased the third clock's last reading, and the
commit timestamps lagged by the outage.

**Rejected:** Taking the later clock if the earlier is behind the log. That misses an outage longer than the clock's
error, and one entry from a fast clock would select that clock for good. The nodes alone cannot tell a slow clock from a
fast one; only the client adds information.

**Fix:** The leader still proposes the earlier clock. If that would refuse an id in the batch, it tries the other known
clocks that could be the median of all voters, and takes one that accepts this id and loses none. The rule has no state
and changes only entries with an id that was refused before. The store treats the step as a [clock
jump](../decisions/log/clock-jumps.md), so the rule needs cluster version 2, and no format changes.

**Tests:** `one_slow_clock_of_two_running_voters_refuses_no_write_after_an_outage`, and the unit tests in
`crates/log/src/clock.rs`.

**Cost:** During such a tie, a client whose clock is as far ahead as the wrong voter's is accepted too, and moves the
commit timestamps ahead. Correct clients continue.
