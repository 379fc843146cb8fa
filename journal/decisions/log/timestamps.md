# Commit timestamps and freshness

## Problem

A token holds one timestamp, so timestamps must rise in log order across leader changes, with clocks
that may be minutes apart. They must also stay near real time, because a `request_id` is judged
against the entry's timestamp. And a node must be able to prove that its state is at most 5 s old.

## Who assigns the timestamp

| Option | Result |
|---|---|
| The leader assigns it from its own hybrid clock | In the library trial, 7 to 30 regressions in 200 leader transfers with 11 s of skew |
| The same after a read barrier, with a leader check on each write | 0 regressions in that trial, but each new leader waits a round trip, and crashes were not tested |
| **The leader proposes; apply takes max(previous + 1, proposed)** | No barrier, and no regression is possible, because the rule is a function of the log |

An idle leader appends a tick each second. The row store reclaims versions and expires request ids
inside apply, so it needs ticks even though freshness does not.

## A leader with a wrong clock

With the maximum rule, one leader an hour ahead would hold all timestamps an hour ahead for good, and
every request id would look expired. Control messages therefore carry the sender's clock, and the
leader proposes its own only when it is within 250 ms of the voters' median.

The design only capped forward jumps. That leaves a leader that is far *behind*: its timestamps creep by
one a write, and fresh request ids look as if they came from the future. So the median replaces the
local clock in both directions. Peers' clocks are stored as offsets from the local boot clock; as
offsets from the local wall clock they would have followed the very jump that they should detect.
`a_leader_with_a_wrong_clock_does_not_move_timestamps` tests an hour each way.

If most clocks jump forward together, timestamps follow and cannot come back; see
[clock-jumps.md](clock-jumps.md).

## Freshness

Twice a second each node asks the leader for its commit timestamp, confirmed by a quorum after the
request arrived, and records the answer with the time of the *request* on `CLOCK_BOOTTIME`. A lease
would have needed no messages, but it assumes that clocks run at similar rates and that nothing pauses.

A heartbeat round for each request would be 12 × 2 × 11 = 264 extra messages a second in an idle
12-replica cluster (calculated). Periodic requests therefore wait for the next regular heartbeat or
entry. Only `strong` reads start a round, and those on one node share a request.

A node accepts a confirmation only for the epoch that it has applied. Otherwise a member that returns
from a lost history could find its watermark above the new leader's timestamp and serve lost rows.
