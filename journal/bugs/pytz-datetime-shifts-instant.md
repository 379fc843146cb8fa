# Bug 106: a pytz datetime was stored one hour off

Found by an independent tester of the clients (a model). The time had been computed across the start of daylight
saving time.

**Cause.** orjson paired the unnormalized time with the normalized offset. It also rounded offsets that have
seconds.

**Fix.** Dates and times use `isoformat`, at the cost of a Python call each. A datetime whose offset has seconds is
converted to UTC.

**Test.** Its cases of `test_value_reads_back_equal_and_matches` failed before the fix. The tester's script passes.
