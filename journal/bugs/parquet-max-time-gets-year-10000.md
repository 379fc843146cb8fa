# Bug: the last instant of 9999 was imported as `+10000-01-01…`

Found by an independent tester of file import (a model). In a column with an eastern time zone it compared
below every date, and a delete of expired rows removed it.

**Cause.** Instants were always written in their column's zone.

**Fix.** Such an instant is written in UTC. If its year is out of range there too, or it is an INT96 value,
[the row is invalid](parquet-infinite-time-error-text.md).

**Test.** `instant_whose_local_year_is_10000_is_written_in_utc` failed before the fix. The tester's script
passes.
