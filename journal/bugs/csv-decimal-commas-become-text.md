# Bug: a CSV column with a comma in every number became text

Found by an independent tester of file import (a model).

**Cause.** Such cells were refused only beside a JSON number.

**Fix.** A column whose cells all have a decimal comma or thousands separators is refused, and the message names `--text-field`. `1,234` has two possible values, so it is not converted.

**Test.** `column_in_the_notation_of_a_locale_or_of_postgresql_is_refused` failed before the fix.

**Later.** A tester of the fix (a model) showed that one cell such as `1,2e-05` or `-` let the column pass. It is now refused if most cells are such numbers.
