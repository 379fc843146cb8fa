# Bug: an import of row numbers into a `float16` collection could not be repeated

Found by an independent tester of the operator's tools (a model).

The error advised `--first-id`, which then duplicated the rows.

**Cause.** The command compared the stored, rounded vector with the input.

**Fix.** It rounds the input first.

**Test.** `import_of_row_numbers_into_float16_can_be_repeated` failed before the fix.
