# Bug: bulk writes to many collections made searches fail

Found by a developer (a model) who [reproduced the documented limits](../decisions/system/admitted-limits-0.3.md). Beside bulk writes to 16 collections, 10% of a node's other requests failed. Beside the same writes to one collection, none did.

**Cause.** Each collection was paced separately, to a quarter of the cores.

**Fix.** A node's collections share one rate, and take turns. No request failed in two runs, with a search p99 of 159 and 19 ms.

**Cost.** In that run, 170 bulk writes finished instead of 291. On a node with 1,000 reads a second, a write over 64 KiB now waits for one such write of each
other collection, and gets `OVERLOADED` if that outlasts its timeout. Each node still paces only the writes that it receives.

**Tests.** `paced_writes_of_all_collections_share_one_rate` fails without the fix. With `a_paced_write_passes_the_queue_of_another_collection`, it replaces
a test that required separate rates.
