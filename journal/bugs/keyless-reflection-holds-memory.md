# Bug: a reflection call without a key still held 115 MiB

**Found by** an independent tester of the fix for [bug 20](keyless-grpc-unbounded-memory.md) (a model). The caller read no
response, and sent small frames between large ones of an unknown type. Sixteen calls held 1.8 GiB.

**Cause.** With its responses unread, the service stopped reading, so neither the size limit nor the timeout ran. Flow control
counts only the payload of a queued frame, which holds the whole read buffer that it is a slice of.

**Fix.** A task reads and copies the messages whatever the service does. It drops the request at 256 unanswered messages, or 30 s after the last one.

**Lead.** A `Multiplex` stream that has stopped reading may allow the same to a caller with a key. It was not tried.

**Test.** `a_request_is_released_although_its_service_stops_reading` in `crates/server/src/grpc/standard_services.rs`. The script passes.
