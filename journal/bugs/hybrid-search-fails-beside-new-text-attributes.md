# Bug: a sharded hybrid search fails beside a change of `text_attributes`

Status: fixed

Found before release 0.4.0. The search got `NOT_READY` long before its timeout.

**Cause.** While the shards searched at one watermark, the log node replaced its text index with one whose history starts later.

**Fix.** The coordinator starts again at a later watermark, until the deadline.

**Test.** `crates/cli/tests/failure_cases/shards.rs` delays the shard's index until the new text index serves.
