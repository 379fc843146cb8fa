# Bug: chunks of a pandas frame get each other's range index

Status: open

Found by an independent tester of the import fixes (a model). Outside `key=value` directories, an index of 100 to 103 is
stored as 100, 101, 100, 101, as in 0.2.0.

**Cause.** The check for a repeated range index covers only ids and partitions.

**State.** No fix was tried.

**Test.** `tests/known_bugs/deterministic/parquet_range_attribute_wrong_without_hive.py`, as an expected failure.
