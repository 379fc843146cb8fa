# Bug: Parquet maps with integer keys were refused, and three errors named no column

Found by an independent tester of queries and files (a model). DuckDB's `map{1: 'a'}` gave `Only UTF8 keys supported by JSON MapArray
Writer`, and a Polars `Int128` column gave `Int type with bit width of 128`. Invalid text in a JSON column got advice for JSON Lines.

**Cause.** Errors of Arrow and of the row parser were passed on unchanged.

**Fix.** A key becomes the text that it would have as a value, such as `"1"`, `"true"` or `"1970-01-02"`. Floating-point and nested keys have no
agreed text, and Arrow cannot parse a schema with 128-bit integers. Both are refused before the first row, with the column and a cast.
Invalid JSON names its column.

**Test.** `map_keys_become_their_text`, `unsupported_type_is_refused_with_its_column` and `json_column_becomes_its_value` failed before the fix.
