# Bug: off-topic filtered searches on a graph have a recall of 0.8

Status: open

Found by an independent tester of the recall fixes (a model). It needs narrow topics and earlier on-topic traffic.
Release 0.2.0 has 0.74, and the default index 0.998.

**Cause.** A search beyond all samples gets the effort of a reference search, which was audited with on-topic queries.
The graph reports no contrast. This is a remaining case of bug 72.

**State.** No fix was tried.

**Test.** `tests/known_bugs/timing_dependent/graph_off_topic_filtered_recall.py`, as an expected failure.
