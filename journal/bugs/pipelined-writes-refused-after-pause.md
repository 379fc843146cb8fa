# Bug: after one pause, a node keeps refusing the writes of a pipelining connection

Found by an independent tester of [the fix that caused it](queued-write-restores-row.md) (a model). One HTTP/1.1 connection kept 8 or 64 upserts without a `request_id` outstanding over 100 rows.
From 3 to 15 s after a pause of 0.4 s, all got `UNAVAILABLE`.

**Cause.** The backlog in `crates/server/src/transport/backlog.rs` ends only at a read that finds no data. On a busy connection, every later request is therefore dated before the stall.
By reading, `Multiplex` has the same rule, but two probes showed no refusal.

**Fix.** A read notes its time and how many bytes the kernel still holds. Once those have been read, the backlog starts at that time. It is now kept below TLS, where bytes can be counted.
This costs a clock read for each socket read, and an `ioctl` for some that fill their buffer. `Multiplex` is unchanged.

**Test.** `the_start_advances_once_the_waiting_bytes_have_been_read` covers the rule. The tester's script, which depends on timing, failed in 20 of 20 runs before the fix and in none after it.
Neither was run with TLS.

**Replaced.** That fix [failed with TLS](tls-pipelined-write-restores-row.md). The node now closes such a connection.
