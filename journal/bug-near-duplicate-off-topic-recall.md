# Bug: off-topic recall is 0.82 among large groups of near-duplicates

Status: open

Found by an independent tester of queries and files (a model), on the default index under `l2`, with groups of about 720 rows that differ
by 0.1%. Release 0.2.0 has 0.77.

**Cause.** The error of the quantized distance to a centroid exceeds the differences between such rows. A trial fix passed the
partition tests, but has not met the script or the other tests.

**Test.** `tests/known_bugs/timing_dependent/near_duplicate_off_topic_recall.py`, as an expected failure.
