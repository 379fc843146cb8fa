# Bug: a replica refills if a delete by filter needs a damaged string that its peers have deleted

Status: open

Stated as a limit by the developer (a model) of the [fix for damaged records](damaged-record-stops-single-node.md). The replica waits 5 s, restarts, discards its files and refills. No write is lost, but it does not vote meanwhile.

**Cause.** The peers have applied the delete first, and keep no deleted version. Nothing tells the replica whether this filter or a later write deleted the row.

**Partial fix.** The replica no longer needs the string if [the short attributes decide the filter](killed-filter-delete-needs-damaged-row.md).

**Rejected by reading.** Assuming a match is wrong if a later write deleted the row, and a write with a condition in between would then have another result than on the peers.
A sound fix needs the peers to keep the matches of each delete until all replicas have applied it.

**Test.** `tests/known_bugs/deterministic/filter_delete_refills_damaged_replica.py`, as an expected failure.

**With two damaged replicas.** An independent tester (a model) damaged a record on two of three replicas. On 80e9248f, 2 of 5 rounds ended without a leader or with a replica that could not refill.
None of 17 rounds with other seeds did on 9cb9a213. The cause was not traced, and that case has no test.
