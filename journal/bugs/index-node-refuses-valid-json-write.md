# Bug 131: an index node refused a valid JSON write

An independent tester of the limits (a model) found it with a body of 20.7 MB.

**Cause.** The write is passed on as protobuf, in which a component takes 4 bytes instead of as few as 2, and the limit of 32 MiB applied again.

**Fix.** The index node marks the call, and a log node accepts 64 MiB in a marked call with the admin role. A log node of an older release still refuses it.

**Test.** `a_json_write_may_exceed_the_request_limit_as_protobuf` (`contract`) failed without the fix. The script passes.
