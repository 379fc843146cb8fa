# Bug: a sharded cluster paced no bulk write, and its searches failed

Found by a developer (a model) who [reproduced the documented limits](../decisions/system/admitted-limits-0.3.md). A log node and two index nodes had 2 cores each and 10,000 searches/s. Beside writes of 10,000 rows to one and then
to 16 other collections, 3% to 98% of the requests failed in each of 23 seconds.

**Cause.** A log node paced writes only if it had many reads itself, but clients search the index nodes directly.

**Fix.** It also uses the read rates in the index nodes' heartbeats. In the same run, 0.2% failed in the first second and none in the other 24.
[Other cases](costly-requests-fail-sharded-searches.md) remain.

**Cost.** While an index node has 1,000 reads a second, bulk loads are slower: about 136,000 rows/s instead of 212,000 in that run.

**Test.** `a_log_node_is_busy_while_an_index_node_has_many_reads` fails without the fix.
