# Bug: a NumPy date was sent as a midnight time

Found by an independent tester (a model). A delete of earlier days also removed that day.

**Cause.** orjson gave every `datetime64` a time, so it sorted after the equal `date`.

**Fix.** The units of days, weeks, months and years become dates. Rows that release 0.2.0 stored from such values
keep their `T00:00:00`.

**Test.** Its case of `test_value_reads_back_equal_and_matches` failed before the fix. The tester's script passes.

**Later.** This fix [was replaced](numpy-date-operand-misses-midnight.md): the value is stored as a midnight
again, and an operand has both forms.
