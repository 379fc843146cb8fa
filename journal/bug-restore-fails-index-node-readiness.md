# Bug: a restore fails `/readyz` on all index nodes at once

Status: open

Found by an independent tester of the recall fixes (a model). The log nodes stay ready, and the index nodes still answer
searches of other collections.

**Cause.** An index node needs the lowest watermark of all collections to be fresh.

**State.** No fix was tried. The log nodes' rule needs the lag of the peers, which an index node lacks.

**Test.** `tests/known_bugs/timing_dependent/restore_fails_index_node_readiness.py`, as an expected failure.
