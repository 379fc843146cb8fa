# Bug: recall at `k` 1 is 0.87 for 2,000 searches after other traffic

Status: open

Found by an independent tester of the recall fixes (a model). Release 0.2.0 has 0.76.

**Cause.** The alarm that discards old samples watches only the recall of all ten hits.

**State.** The best hit's distance is now a measure of difficulty. That fixed a smaller case, but the script still has
0.872, 0.865 and then 0.98.

**Test.** `tests/known_bugs/timing_dependent/best_hit_recall_after_other_traffic.py`, as an expected failure.
