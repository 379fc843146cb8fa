# Design review, and what the code assumes of its libraries

A review by a model that wrote none of the code. [The log's audit](log-audit.md) covers openraft.

## What was read

| Depth | Code |
|---|---|
| In full, without tests | `server`: transport, gRPC, security, router, proxy, admin and shard endpoints. `shard`: coordinator, hosted, publisher, topology. `node`: gate, executor, index node, sharding, forwarding, dump. `store`: file, checkpoint, writer. `index/src/attribute`. `client/src/connection.rs`. |
| In part | `log`: the changes since 75021e1 to the WAL, proposer, queue, network, state machine, leadership, view and freshness |
| Not read | `shard`: planner, placement, probing. `store`: state, pins and `table/slots/mod.rs` beyond its safety argument. The rest of `index` and `client`; the JSON handlers; `kernels`, `filter`, `transfer`, `bench`, `check`, most of `cli`; the Python package. |

Libraries: the HTTP/2 body pump, stream cancellation and default limits in the source of hyper 1.13.1 and
h2 0.4.21. tonic and tokio were judged from their use here, not from their source.

## Mismatches, all fixed

| Assumption | Fact | Fix |
|---|---|---|
| A `Multiplex` body is polled whenever its requests can proceed | hyper does not poll a body while a frame waits for flow control. The requests kept their permits, so a client that stopped reading with 96 searches a thread in flight blocked all ordinary searches that its node coordinated. The other bounded queues were exposed alike. | `grpc/pending.rs` polls them in the background. Without it, the test's searches were still in flight after 30 s. |
| Cancelling a request affects only that request | h2 closes the connection at more than 20 streams that were reset before they were accepted, as a proxy's are after a pause of the node | The limit is that of concurrent streams, 1,024. The test got `GOAWAY` before. |
| Everything in `DATA_DIR/shards` is an old copy | An index node deleted any directory there, and a plain file stopped the cleanup | Only names of copies are deleted |
| The data directory is durable once its subdirectories are | Its own entry was never synced, nor that of `log` when a retry after a full disk created it | Both use `create_directory`. Found by reading; no test. |
| Two renames reach the disk in order | Only a directory sync orders them. A corrupt store's rows could have moved to quarantine without the log. | A sync between them. Found by reading; no test. |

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
- **Switches.** `--allow-plaintext`, `--enable-fault-injection`, `--accept-data-loss` and `--skip-invalid` each
  give up safety and are off. No caveat in the pages on consistency, limits, sharding, storage, operations, import,
  indexes or security describes a broken promise under defaults.
- **Structure.** Crate dependencies follow the table in `ARCHITECTURE.md`. `unsafe` is denied outside `kernels` and
  `store/src/table/slots`. The latter stays there, because its safety argument rests on the store's pins.

Also removed: two unused functions, a copy of the store's limit of 256 dimensions, and a repeated test setup.

An index node gave a write without `request_id` one from its own clock, which expired if that was over
125 s off. It now uses the cluster's time.

## What remains

| Where | Finding | Remedy |
|---|---|---|
| `docs/indexes.md` | Recall can be below 0.95 for up to two minutes after queries become much harder | Sample sooner when the queries' distances change |
| `shard/src/placement/training.rs` | Production code takes `Matrix` and `GroundTruth` from `dataset`, the crate of synthetic data | Move both to `kernels` |
| `shard/src/coordinator/mod.rs` | `shard` depends on `client` only for `HedgeDelay` and `RetryBudget` | Move both to `core` |
| `client/src/connection.rs` | `AbortOnDrop` repeats tokio-util's `AbortOnDropHandle` | Use that |
| `shard/src/coordinator/watermark.rs` | `subtract_duration` is timestamp arithmetic | Make it a method of `Timestamp` |
| `node/src/sharding.rs`, `node/src/sharded/` | Similar names for different jobs | Move the former to `sharded/log_node.rs` |
| `node/src/replica.rs`, the simulator's `Source` | Three one-line methods of `GateSource` forward to the log in both | Left: the index node's source has no log, so sharing them takes a second trait |

Of the other 29 longest duplicate runs, most match only in shape: protobuf fields and lists of constants.
