# Bug 139: HTTP refuses one attribute key that gRPC accepts

Status: open

Found by an independent tester of the documented limits (a model). `$serde_json::private::RawValue` gets
`INVALID_ARGUMENT` as the first key of an object.

**Cause.** serde_json reserves it while it reads a raw value.

**State.** No fix was tried.

**Test.** `tests/known_bugs/deterministic/http_refuses_raw_value_key.py`, as an expected failure.
