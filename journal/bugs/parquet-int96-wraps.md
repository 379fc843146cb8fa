# Bug 84: Spark's 9999-12-31 was imported as a date in 1816

Found by an independent tester of file import (a model). A delete of expired rows then removed current ones.

**Cause.** Arrow reads INT96 as 64-bit nanoseconds, with wrapping arithmetic.

**Fix.** The reader is told that these columns are 12-byte arrays, and the import decodes day and nanoseconds
itself. Reading them as microseconds, as suggested, would have truncated the nanoseconds that were imported
correctly before. In a file with Spark's metadata they are instants and end in `Z`.

Intervals, which lost their months, are read the same way. Enum columns, which became hexadecimal, are read as
text.

**Test.** `int96_timestamp_keeps_its_year_and_nanoseconds`, `interval_keeps_its_months` and `enum_is_text`
failed before the fix. The tester's script passes.
