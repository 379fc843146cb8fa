# Bug: on very small index nodes, a layout of rows with long strings never finishes

Status: open

Found by [repeating a tester's script](../decisions/verification/reproductions-0.4.md). Eight index nodes of 166 MiB held 4,000 rows with a string of 50 KB each.
After a change from 2 shards to 3, the status still said `building 8 copies` after 120 s. Four nodes had no new copy ready, and the one whose log we read kept discarding them with
"the node is low on memory". The active layout kept all its copies, and no row was lost. With the same bytes in short strings, the change takes 10 s.

**Probable cause, from reading the code.** A long value stays in memory until its copy's next checkpoint, which is due after 48 to 80 MiB of writes.
The planner counts such values as stored on disk, so it let those nodes build two copies at once.

**Why it is open.** It needs a node whose free memory is within about 100 MiB for each new copy. No fix was tried. A copy could write a checkpoint
before it is discarded, or the planner could reserve a checkpoint interval for each copy that it builds.

**Test.** `tests/known_bugs/timing_dependent/unsaved_long_values_block_layout.py`, as an expected failure.
