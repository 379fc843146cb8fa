# Bug: from 90% of a node's memory, its alarm outlasts scattered deletes

Status: open

Found by the developer (a model) who fixed [the same bug from 85%](bug-high-memory-alarm-ignores-deletes.md). Writes stop below 90%,
so this takes a sudden load, a lower limit, or another process that takes memory.

**Cause.** Only pages without a live row return to the system.

**Why it is open.** Ending the alarm here would let writes to other collections get the process killed. A fix must move live rows to
other slots, which every index refers to. We did not try that. A restart frees the memory.

**Test.** `tests/known_bugs/timing_dependent/exhausted_node_ignores_deletes.py`, as an expected failure.
