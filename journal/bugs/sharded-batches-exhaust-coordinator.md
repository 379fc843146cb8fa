# Bug: concurrent batches abort the node that coordinates them

Found by an independent tester of the limits (a model), with 48 batches of 100 MB each.

**Cause.** A coordinator charged a response only after its last search. Neither the finished searches nor the hits that wait for another shard were counted.

**Fix.** Both are charged to the unsent responses when they arrive. A batch that exceeds the limit by itself continues with fewer concurrent searches, and one whose
results cannot fit gets `INVALID_ARGUMENT`. The hits that a grouped search keeps between its rounds needed [a later fix](grouped-searches-abort-coordinator.md).

**Cost.** One uncontended lock for each subquery.

**Test.** `hits_are_charged_while_other_shards_and_searches_are_pending`.
