# Bug: a bulk write that a short partition holds in transit restores a deleted row

Status: open

Found by an independent tester of the delayed-write fixes (a model). A follower was cut off for 0.7 s, and forwarded an upsert of 600 KB without a `request_id`. One of its rows was deleted through another node.
After the partition the upsert committed, in 4 of 4 rounds. So did a small write behind another caller's bulk write. After a partition of 3 s, it was refused.

**Cause.** A follower [moves a write's position forward](../decisions/log/delayed-writes.md) by the expected transit time before it sends the write. That is 4 µs for each byte of the writes of 128 KiB or more in flight,
whatever the link's rate: 2.4 s here, and up to 25 s. An outage that the follower sees later cannot correct the position.

**Options.** These were weighed by reading, and not built.

| Option | Obstacle |
|---|---|
| No allowance for bytes | Concurrent bulk writes of the same rows would be refused on a healthy slow link. |
| The leader grants the allowance only while bytes keep arriving | This needs a second position in the peer message, and read times from the transport. It is the best option. |
| The follower resets the connection when it sees an outage | Every write in flight would get `OUTCOME_UNKNOWN` at each short outage, and bytes that have left the machine still arrive. |

**Workaround.** Set a `request_id`.

**Expected failure.** `tests/known_bugs/timing_dependent/bulk_write_passes_short_partition.py`.
