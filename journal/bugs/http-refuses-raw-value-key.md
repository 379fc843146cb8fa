# Bug 139: HTTP refuses one attribute key that gRPC accepts

Found by an independent tester of the documented limits (a model). `$serde_json::private::RawValue` gets
`INVALID_ARGUMENT` as the first key of an object.

**Cause.** serde_json reserves it while it reads a raw value.

**Fix.** While a body is parsed, such a key has one more underscore. Each HTTP body is searched once for it.

**Test.** `key_that_serde_json_reserves_is_kept` failed before the fix. The tester's script passes.
