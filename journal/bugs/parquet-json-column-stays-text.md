# Bug: a Parquet JSON column was stored as its text

Found by an independent tester of queries and files (a model). `"billing"` kept its quotes and `5` became a string, so filters matched
nothing. The manual's advice for `VARIANT` columns led here. Release 0.2.0 has the bug too.

**Cause.** Arrow reads the type as a string.

**Fix.** Columns of that Parquet type, at any depth, are stored as their values. Invalid JSON makes the row invalid. Plain strings stay text.

**Test.** `json_column_becomes_its_value`.
