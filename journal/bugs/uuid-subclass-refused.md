# Bug: Python refused subclasses of `UUID` as attributes

Found by an independent tester of the clients (a model).

asyncpg returns such values.

**Cause.** orjson encodes only the exact type.

**Fix.** Any instance becomes its `str`, as an id does.

**Test.** `test_subclass_of_uuid_is_stored_and_matched_like_a_uuid` failed before the fix.
