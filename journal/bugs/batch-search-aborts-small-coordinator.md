# Bug: under an rlimit, sequential batches abort a coordinator

Status: open

Found by an independent tester of the coordinator's memory (a model). An index node with six threads and an `RLIMIT_DATA` of 768 MiB aborted in `encode_json` at the fourth response of 60 MB, in 4 of 4 runs.
Its address space had grown from 189 to 611 MiB, while 150 MiB were resident. With four threads it survived 30 batches. No cgroup was tested.

**Cause, inferred.** Each thread's allocator arenas stay mapped. `crates/node/src/response_memory.rs` budgets an eighth of the limit whatever address space is left, and the JSON buffer is an infallible allocation.

**Tried.** Nothing yet.

**Test.** `tests/known_bugs/timing_dependent/batch_search_aborts_small_coordinator.py`, as an expected failure.
