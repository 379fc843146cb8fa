# Bug: a Parquet `VARIANT` was stored as its binary encoding

Found by an independent tester of the clients (a model), with a file from DuckDB. No filter matched those attributes.

**Cause.** Arrow reads the group as a struct.

**Fix.** The file is refused, with the advice to cast the column to JSON.

**Test.** `variant_column_is_refused` failed before the fix. The tester's script sees the refusal.
