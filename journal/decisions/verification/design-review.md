# Design review, and what the code assumes of its libraries

[The log's audit](../log/log-audit.md) covers openraft.

## What was read

Every production file was read in full, without its tests.

| Review | Code |
|---|---|
| First | `server`: transport, gRPC, security, router, proxy, admin and shard endpoints. `shard`: coordinator, hosted, publisher, topology. `node`. |
| Second | `store`, `kernels`, `index`, `filter`, `log`, `client`, `shard`, `bench`, `dataset`, `simulation`. Again: the read path of `node`, and the transport and gRPC of `server`. |
| [Of the interfaces](interface-review.md) | `cli`, `check`, `transfer`, `core`, the JSON handlers, the Python package |
| Not read | The crates' examples, which are not in the binary |

Libraries, in their source: the body pump, stream cancellation and limits of hyper 1.13.1 and h2 0.4.21, and the parts
of tonic 0.14.11, tokio 1.55.1, rustls 0.23.49 and memmap2 that are named below. Rows, indexes and the log use no
storage crate.

## Mismatches, all fixed

| Assumption | Fact | Fix |
|---|---|---|
| A `Multiplex` body is polled whenever its requests can proceed | hyper does not poll a body while a frame waits for flow control. The requests kept their permits, so a client that stopped reading with 96 searches a thread in flight blocked all ordinary searches that its node coordinated. The other bounded queues were exposed alike. | `grpc/pending.rs` polls them in the background. Without it, the test's searches were still in flight after 30 s. |
| Cancelling a request affects only that request | h2 closes the connection at more than 20 streams that were reset before they were accepted, as a proxy's are after a pause of the node | The limit is that of concurrent streams, 1,024. The test got `GOAWAY` before. |
| Everything in `DATA_DIR/shards` is an old copy | An index node deleted any directory there, and a plain file stopped the cleanup | Only names of copies are deleted |
| The data directory is durable once its subdirectories are | Its own entry was never synced, nor that of `log` when a retry after a full disk created it | Both use `create_directory`. Found by reading; no test. |
| Two renames reach the disk in order | Only a directory sync orders them. A corrupt store's rows could have moved to quarantine without the log. | A sync between them. Found by reading; no test. |
| A view at the lower of two indexes' watermarks is complete in both | After a restart, the vector index starts at its checkpoint, and the attribute index can be behind that. A filtered search was then served at a watermark whose rows the vector index no longer had. | No view opens below either floor. The test failed 3 times of 3 before. |
| `madvise` is free | Advice splits a memory area, and Linux allows a process 65,530. 2,000 buffers of 256 KiB took 4,040, so an allocation could have failed with memory to spare. | Only buffers that can hold a huge page get advice. The test allows 1,000 areas. |
| A downloaded checkpoint that verifies is on disk | After a failed `fdatasync`, a retry verified cached pages that were never written | `sync_file` evicts them, for the log too. Found by reading; no test. |
| A partial index outlives its calibration round | Its collection could be created again with another dimension, which would have panicked | A step checks that its view has the same indexes. Found by reading; no test. |
| `store_query` is safe | It wrote a row that readers could see, against the contract of the `unsafe` function it called | The graph's codes are atomic words |

For the stalled stream, two options were rejected by reasoning. Cancelling its requests would fail a client on a
slow link. A task for each stream would add a hand-off to every frame. The chosen fix adds an
uncontended lock to each pending request and each frame, which was not measured by itself.
The first version of its test waited for all searches to start, and failed with the fix too: a stalled stream starts no more.

## Assumptions that hold

- **Roles.** Every operation is authorized by the node that receives it, before an index node passes it on with the
  derived admin key. The six internal operations need the admin role. Dumps and `/v1/cluster/` requests keep the
  caller's key. `an_index_node_does_not_lend_its_own_key_to_a_caller` tests this.
- **Cancellation.** A reset stream or closed connection drops the handler. Queued reads are then skipped, permits and
  pins are released by `Drop`, and proposals and membership changes finish on the log's thread.
- **Message sizes.** The Rust client lifts tonic's 4 MiB limit, so large layouts and change segments arrive.
- **Checkpoints.** Files are synced, renamed and their directory synced before `current` names them. A commit with an
  unknown outcome keeps both checkpoints. A failed `fdatasync` discards its file. A half-deleted copy of a shard
  fails to open, or has no provenance, and is fetched again.
- **tonic.** `Streaming::message` can be cancelled without losing a message. A stream that ends inside a message is an
  error. Channels set `TCP_NODELAY`, and take the TLS name from an IPv6 host correctly.
- **tokio.** `yield_now` lets I/O run first. A worker's busy time excludes a sleep in `on_thread_park`.
- **rustls.** TLS 1.3 replaces its keys before their limit of 2^24 records. TLS 1.2 closes the connection there, and
  clients reconnect. Writers flush, which tokio-rustls requires.
- **Mapped files** are never changed or truncated, only unlinked. A read error in one is a `SIGBUS`, which stops the node.
- **rayon.** Only exact reads use the global pool, so training and publishing do not delay them.
- **The store.** No slot is reused while a pin can see its row. Deduplication, deletes by filter and the placement of a
  row give the same result on every replica and CPU. The integer kernels cannot overflow at 4,096 dimensions.
- **Degenerate vectors.** 210 collections were loaded, updated and searched without a panic or a short result. They covered
  both index kinds, all metrics, 1 to 4,096 dimensions, and components that were equal, subnormal or up to 1e17.
- **Switches.** `--allow-plaintext`, `--enable-fault-injection`, `--accept-data-loss` and `--skip-invalid` each
  give up safety and are off. No caveat in the pages on consistency, limits, sharding, storage, operations, import,
  indexes or security describes a broken promise under defaults.
- **Structure.** Crate dependencies follow the table in `ARCHITECTURE.md`. `unsafe` is denied outside `kernels` and
  `store/src/table/slots`. The latter stays there, because its safety argument rests on the store's pins.

An index node gave a write without `request_id` one from its own clock, which expired if that was over
125 s off. It now uses the cluster's time.

## Structure

`shard` depended on `client` and on `dataset`, the crate of synthetic data, for four small types. They moved to `core` and
`kernels`. Three commands each configured an HTTP client, with two versions of reqwest; `ConnectionOptions` now does it once.
tokio-util's `AbortOnDropHandle` replaced a copy of it. No dependency is unused.

All 97 pairs of similar code that a duplicate detector reported were read. Most match only in shape: declarations,
signatures and lists of constants. The others are below.

## What remains

| Where | Finding | Why it is left |
|---|---|---|
| `kernels/src/memory/atomic_line.rs` | `load_as` reads 64 bytes without atomics while a writer may store words, which is formally a data race | Rust has no atomic vector load. The supported CPUs read each word whole, and no address comes from it unchecked. |
| `client/src/connection.rs` | tonic's decode buffer keeps the size of the largest response until the connection closes | It is bounded by the response limit of 256 MiB |
| `node/src/replica.rs`, the simulator's `Source` | Three one-line methods of `GateSource` forward to the log in both | The index node's source has no log, so sharing them takes a second trait |
| `check` | It has its own `Metric` and distances | The checker must not share the code that it checks |
| `kernels`, `index/src/calibration`, `bench` | Each finds exact neighbors | They read a matrix, a live table and a changing model |
| Tests of `store`, `shard` and `index` | A polling helper and a generator of random writes are repeated | Sharing them takes a crate of test support |
