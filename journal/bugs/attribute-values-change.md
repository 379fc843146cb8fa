# Bug 107: times, nullable integers and dataclasses were stored changed

Found by an independent tester of the clients (a model). 09:30:00.04 became 09:30:00.4, 2^60 + 1 was rounded, and
an infinity became null.

**Cause.** orjson formatted times and entered dataclasses itself. `np.asarray` turned nullable integers into
floats.

**Fix.** The client converts times, dataclasses and enums itself, and takes pandas values from `tolist`. A
DataFrame as a value is refused. All fields of a dataclass are stored; orjson omitted those that start with an
underscore.

**Test.** Its cases of `test_value_reads_back_equal_and_matches` and
`test_value_without_a_json_equivalent_is_refused` failed before the fix. The tester's script passes.

**Later.** [Private fields](dataclass-private-fields-stored.md) are omitted again, and [a
DataFrame](array-protocol-values-refused.md) is accepted again.
