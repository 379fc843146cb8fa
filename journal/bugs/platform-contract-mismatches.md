# Bug: six mismatches with the contracts of Linux and of libraries

Status: fixed

Found in release 0.3.0 by an independent tester (a model) who compared the code with those contracts and with the manual.
The table has what was found, and the list after it the fixes.

| Contract | Code | Effect | Evidence |
|---|---|---|---|
| An exceeded quota gives `EDQUOT`, which Rust does not map to `StorageFull` | `crates/log/src/runtime.rs`, `crates/index/src/engine.rs`, `crates/shard/src/hosted/writer.rs` | A log node exits at start. With `ENOSPC` it waits, and recovers. | Tried |
| `madvise` splits a memory mapping | `crates/kernels/src/memory/aligned_buffer.rs` | A collection of 8,300 × 256 takes 7.6 mappings, so about 8,600 of them reach `vm.max_map_count` | Tried; the total is extrapolated |
| Access to a mapping beyond the end of its file raises SIGBUS | `crates/store/src/table/slots/external.rs` | The node dies without a log line. Its next start repairs the file. | Tried |
| hyper limits HTTP/2 headers to 16 KiB by default | `crates/server/src/transport/connection.rs` | 20 KB of metadata gives gRPC `UNKNOWN`, with HTTP status 431. HTTP/1.1 accepts it. | Tried |
| cgroup v2 also charges page tables and socket buffers | `crates/node/src/space/memory.rs` counts only `anon` and `shmem` | Mapping 630 GB takes up to 1.2 GB of uncounted page tables. `RssAnon` also omits swapped pages. | Read |
| openraft's network traits must enforce `RPCOption::soft_ttl`, here 75 ms for appends | `crates/log/src/raft_network.rs` uses 3 s or 60 s | One unanswered heartbeat delays the next ones for up to 3 s, against a lease of 1 s. No harm was seen, and slow links need a longer timeout. | Read |

The tester also read that `crates/log/src/retention.rs` forces a checkpoint every 256 MiB of log, whatever the number of rows.
With 200M rows of 768 dimensions and 30,000 writes/s, one would be due every 2.8 s. Each examines all slots twice, and writes a manifest of at least 25 MB.

**Fixed since:**

- `EDQUOT` counts as a full disk everywhere. `statvfs` shows no quota of a user, so a failed write raises the alarm and releases the reserve.
  An allocation of 128 MiB, tried every 5 s, ends it. `quotactl` would warn earlier, but needs other calls on NFS and ZFS.
- SIGBUS [fails a verification](../decisions/rows/cold-reads.md) instead of the node.
- HTTP/2 headers may have 64 KiB, like those of HTTP/1.1: `metadata_may_be_as_large_as_an_http1_head`.
- The memory alarm counts page tables, swapped pages and a cgroup's socket buffers.
- Advice for huge pages may take half of `vm.max_map_count`. Further buffers get ordinary pages: `buffers_share_memory_areas`.
- A checkpoint examines only the changed slots, and a large manifest holds only the changed bits.

`soft_ttl` stays ignored on purpose: round trips of 1 s need the longer timeout, and the failure detector does not wait for heartbeats.
