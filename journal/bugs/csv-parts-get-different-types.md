# Bug: a CSV column got a different type in each file of one import

Found by an independent tester of file import (a model). `10115` was a number in one part and text in another,
and a delete by that value left a row.

**Cause.** Types were inferred from the current file alone.

**Fix.** All CSV files of the command are profiled by column name before the first of them is imported.
Separate commands still infer separately, so they need `--text-field`.

**Test.** `column_has_one_type_in_all_files_of_a_command` failed before the fix. The tester's script passes.
