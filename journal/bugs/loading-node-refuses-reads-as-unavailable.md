# Bug: a loading node refuses reads as `UNAVAILABLE`

Status: fixed

Found before release 0.4.0 by the fault runner, during a slow start: "a valid read got Unavailable".
That code belongs to writes. A read that cannot be served gets `NOT_READY`, with a watermark and a retry hint.

**Cause.** `crates/server/src/startup.rs` gave one error to every request but the probes.

**Fix.** It tells reads from other requests by their paths, in HTTP and gRPC.

**Test.** `crates/cli/tests/commands/startup.rs`.
