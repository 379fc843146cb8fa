# Bug: CSV rows with the missing id `NA` overwrote each other

Found by an independent tester of file import (a model). Ids `1`, `NA`, `NA` and `4` gave three rows and no
message.

**Cause.** The id column was always text, in which `NA` is a value.

**Fix.** The [fix for float ids](csv-float-id.md) types the column, so such rows are invalid.

**Test.** `column_of_whole_float_ids_gives_their_digits` failed before the fix. The tester's script passes.
