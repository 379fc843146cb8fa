# Bug: two replicas with the same damaged row asked each other for it without end

Found by an independent tester (a model). With the third replica stopped, one read made each of them attempt over 1,000 repairs a second, and log 2 to 3 GB an hour. No answer was wrong.

**Cause.** A node served a peer's repair like a client's read, which starts a repair of its own if it finds damage.

**Fix.** It first verifies the row's records, which starts no repair.

**Cost.** A repair reads the peer's record twice. A peer with the same damage repairs it only once it reads the row for another purpose, or in its background pass.

**Test.** `tests/known_bugs/fixed/damaged_replicas_repeat_repairs.py`.
