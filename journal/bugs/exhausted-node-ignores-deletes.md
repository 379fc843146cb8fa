# Bug: from 90% of a node's memory, its alarm outlasts scattered deletes

Found by the developer (a model) who fixed [the same bug from 85%](high-memory-alarm-ignores-deletes.md). Writes stop below 90%,
so this takes a sudden load, a lower limit, or another process that takes memory.

**Cause.** Only pages without a live row returned to the system. Ending the alarm regardless would let writes to other collections get the process killed.

**Fix.** We had assumed that live rows must move to other slots, which every index refers to. Only their vectors need to: a slot now owns a cell of the
vector array, and a compaction exchanges cells (`store/src/table/slots/vacancies.rs`). It starts above 16,384 vacant slots and an eighth of the rows.

| After deleting 60% of 700,000 × 128 rows, one run each | MiB before | MiB after |
|---|--:|--:|
| Only the index's sweep, which ended the alarm at 88.5% | 708 | 675 |
| With the compaction | 705 | 472 |

**Cost.** After its first compaction, a table reads 4 more bytes before each vector; that was not timed. A long reader, such as a backup, delays the end of a compaction,
and new rows meanwhile take new slots.

**Limit.** Ids and attributes are blocks of the allocator, and do not move. A table that consists mostly of them still needs a restart.

**Tests.** `tests/known_bugs/fixed/exhausted_node_ignores_deletes.py`, and `crates/store/tests/store/vacancies.rs`.
