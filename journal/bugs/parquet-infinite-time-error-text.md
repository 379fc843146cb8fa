# Bug 93: an infinite Parquet time was stored as the text of an error

Found by an independent tester of file import (a model). DuckDB's `infinity` became `ERROR: Cast error: …`.

**Cause.** Arrow's JSON encoders cannot fail, so they write a formatting error as the value.

**Fix.** Times have an encoder of their own, which marks the row as invalid and names the column. So does a
year outside 0 to 9999: `+10000-01-01` would compare below every date.

The tester's other observations on this path are fixed too: page checksums are verified, a float32 id keeps
its digits, a UUID in a map has hyphens, and pandas periods, which became ordinals, are refused.

**Test.** `time_out_of_range_makes_its_row_invalid`, `page_with_a_wrong_checksum_is_refused`,
`id_keeps_its_value_as_float32_and_in_a_dictionary`, `uuid_in_a_map_has_hyphens` and
`pandas_period_is_refused` failed before the fix. The tester's script passes.
