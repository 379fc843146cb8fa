# Bug: on a graph, off-topic recall is 0.8 for some seconds after a large delete

Status: open

Found by an independent tester of the recall fixes (a model), on 20,000 × 256 rows under `l2` whose distances from their topics vary widely.
Half a second after the shorter half of the rows is deleted, off-topic queries have a recall of 0.77 to 0.88. Under steady traffic it is 0.95 to 0.98
after 4 seconds, although one run had 0.90 after 5. Release 0.2.0 has 0.90 after 4 seconds. Deleting random rows or whole topics did not show it.

**Likely cause.** The short rows are the best connected nodes, so the remaining graph needs more effort. Samples fade only when an index grows,
and the old efforts apply until new samples show the fall.

**Not tried.** A graph could be scanned exactly from a large delete until it is calibrated again. That would
[overload a node](bug-graph-small-k-overloads.md) with a large graph, also after the many deletes that do no harm.

**Test.** `tests/known_bugs/timing_dependent/graph_recall_after_mass_delete.py`, as an expected failure.
