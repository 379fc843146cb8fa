# Bug: a bulk write that a short partition holds in transit restores a deleted row

Status: fixed

Found by an independent tester of the delayed-write fixes (a model). A follower was cut off for 0.7 s, and forwarded an upsert of 600 KB without a `request_id`. One of its rows was deleted through another node.
After the partition the upsert committed, in 4 of 4 rounds. So did a small write behind another caller's bulk write. After a partition of 3 s, it was refused.

**Cause.** A follower [moved a write's position forward](../decisions/log/delayed-writes.md) by an estimate before it sent the write: 4 µs for each byte of the writes of 128 KiB or more in flight,
whatever the link did. That was 2.4 s here, and up to 25 s. Its probe of the forwarding connection got twice as long.

**Fix.** The receiver measures the transfer (`crates/log/src/arrival/transfer.rs`). A write's transit is no delay only if the connection was busy with incomplete frames since the write was sent,
without a wait of 200 ms. The leader reports such progress every 50 ms, in a reply that older builds ignore, and only that extends a probe.

| Rejected | Obstacle |
|---|---|
| No allowance for bytes | On a healthy slow link, any small write of its collection would refuse a staged write. |
| The follower resets the connection when it sees an outage | Every write in flight would get `OUTCOME_UNKNOWN`, and bytes that have left the machine still arrive. |

**Cost.** TCP's recovery from a lost retransmission stops the bytes for over 200 ms too, and so delays every write in flight. These are upserts of the same rows without a `request_id`, through a follower for 25 s.
`tc tbf` limited the link, and the machine was busy. Each figure is one run.

| Link, queue | Callers × size | A row also deleted every 100 ms | Refused before | Refused now |
|---|---|---|--:|--:|
| 8 Mbit/s, 5 s (no drops) | 4 × 0.6 MB | Yes | Not run | 0 of 42 |
| 8 Mbit/s, 20 or 200 ms | 4 × 0.6 MB | Yes | Not run | 0 of 42 |
| 8 Mbit/s, 50 ms | 4 × 0.6 MB | Yes | 0 of 42 | 41 of 42 |
| 8 Mbit/s, 50 ms | 4 × 0.6 MB | No | 0 of 42 | 31 of 42 |
| 3 Mbit/s, 50 ms | 2 × 0.6 MB | Yes | 0 of 16 | 2 of 16 |
| 20 Mbit/s, 50 ms | 3 × 5.5 MB | No | 0 of 12 | 2 of 12 |

A `request_id` avoids these refusals. During an upgrade, a leader of 4104d282 counts a slow transfer from an upgraded follower as a delay (42 of 42 refused with the deleted row, and no drops). Mixed with 0.3.0, none was refused.

**Tests.** `a_bulk_write_on_a_blocked_forwarding_connection_restores_no_row`, `a_write_that_waits_for_a_blocked_bulk_step_restores_no_row`, `a_slow_link_delays_neither_a_bulk_write_nor_the_next_step`,
`tests/known_bugs/fixed/bulk_write_passes_short_partition.py`.
