# Bug: Parquet import dropped the keys of a map's null values

Found by an independent tester of queries and files (a model). `$exists` then answered differently than after an import from JSON Lines.
Release 0.2.0 has the bug too.

**Cause.** Arrow's JSON writer omits nulls, in structs and maps alike.

**Fix.** A map keeps them. The tester also reported structs, which stay as they are: every struct of a column has the same members, so
writers use null for an absent one, as they do for a column.

**Test.** `map_keeps_the_keys_of_null_values`.
