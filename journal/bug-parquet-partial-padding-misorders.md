# Bug: some Parquet file names are read in neither text nor numeric order

Status: open

Found by an independent tester of the import fixes (a model). Beside `part-10`, `part-2b` follows `part-3`, so an older
row wins. Release 0.2.0 passes.

**Cause.** Only some of the integers after one prefix are padded.

**State.** No fix was tried. Naming the files in the command fixes their order.

**Test.** `tests/known_bugs/deterministic/parquet_partial_padding_misorders.py`, as an expected failure.
