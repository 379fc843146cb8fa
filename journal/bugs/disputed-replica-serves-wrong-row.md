# Bug: a replica with a wrong row serves it throughout a dispute

Status: open

Found by a review of the manual's limits (a model), and reproduced by a developer (a model). One of three replicas is down, and another replays a log entry whose damage keeps its CRC.
Both running replicas become `disputed`, and a strong read on the damaged one returns the wrong vector. It takes a bug, faulty memory or such damage, and no majority that agrees.

**Cause.** Only a `divergent` replica refuses reads. The two sides of a dispute see the same, unless one has a load mismatch, and that one already refuses.

**Options.** These were weighed by reading, and not built.

| Option | Obstacle |
|---|---|
| Both sides refuse reads | The intact replica refuses too, so one wrong row stops all reads of all collections. A dispute outlasts the death of the other side. The fault runner requires service in a dispute, and the operator needs both sides' exports to end it. |
| Refuse only the collections that differ | Replicas exchange one checksum for all rows. This needs a new peer message and marker, and the same refusal on index nodes. It is the best option. |
| Confirm each read with the other side | The other side may be dead, and approximate searches differ between intact replicas. |

None of them covers the seconds before the first comparison.

**Workaround.** Alert on `TidegateChecksumMismatch`, and start the stopped replicas.

**Expected failure.** `tests/known_bugs/deterministic/disputed_replica_serves_wrong_row.py`.
