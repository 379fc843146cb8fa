# Bug: PostgreSQL's booleans and arrays became text

Found by an independent tester of file import (a model).

**Cause.** Only JSON's spellings had a type, and the manual recommended the plain CSV export.

**Fix.** A column of only `t` and `f`, or of only `{…}` that are not all JSON, is refused. Both can be real text, so the message names `to_json` and `--text-field`.

**Test.** `column_in_the_notation_of_a_locale_or_of_postgresql_is_refused` failed before the fix.
