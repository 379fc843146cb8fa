# Bug: beside many small rows, the history of large rows raised the memory alarm

Found by an independent tester of the sharding fixes (a model).
Updates of 4,000 large rows beside 70,000 small ones got `OVERLOADED` for 226 of 800 writes.

**Cause.** The [earlier fix](history-raises-memory-alarm.md) compared only the counts of expired and live rows.
No release has this bug.

**Fix.** A copy also compares their bytes, estimated from about 1,000 slots.

**Cost.** From 70% of its node's memory, a copy with expired rows reads that sample in each round of reclamation.
The sample can miss large rows that are rarer than about 1 in 1,000.

**Test.** `a_copy_that_is_low_on_memory_drops_the_history_of_a_few_large_rows` failed before the fix. The script passes.
