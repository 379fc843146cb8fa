# Bug: grouped searches with small responses abort their coordinator

Found by an independent tester (a model). With 250 documents of 200 chunks of 10 KB, eight searches with `group_by` and responses of 2.5 MB aborted an index node of 1 GiB.

**Cause.** A grouped search kept every hit of every round with its attributes, and a round's charge ended with the round.

**Fix.** Before the next round, `GroupedSearch` drops the rows beyond `group_size`, on coordinators and on single nodes. The kept rows stay charged, and have no attributes
unless the response needs them. Two other holders are now charged too: the hits of a first round on the node's own copy, and the shards' hits of a hybrid search
while it waits for its text round.

**Cost.** A search of several rounds assigns its rows to groups twice in each, and keeps 8 bytes for each dropped row. Exact results do not change. If rows have several values
and an approximate round has missed a group's best row, a dropped row counts as missed until a round returns it again. Concurrent searches can get `OVERLOADED`.

**Tests.** `only_the_selected_rows_are_kept_between_rounds` and `a_grouped_search_is_charged_for_its_selected_hits_between_rounds`. In two runs of the tester's script, 14 of 16 searches succeeded, two got `OVERLOADED`, and the node peaked at 547 MiB.
The charges of the local round and of the hybrid search have no test of their own.
