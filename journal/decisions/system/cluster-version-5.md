# Cluster version 5: tagged commands, and no running version 3

## The problem

`Operation` had four variants that change rows, three that define a collection, and two each for staged writes and restores. A scope was appended by hand.
Every new field of a write needed another variant, and another arm in the store, the log and the node. The decoder of a staged part ignored any suffix but a scope.
A second state transfer, and filters whose meaning changed during a read, existed only for a rolling upgrade from 0.3.0.

## Commands

In memory there is one `RowChanges` and one `CollectionDefinition`. `crates/core/src/command/encoding.rs` alone knows the released variants. The options were compared by argument, and only the chosen ones were built.

| Encoding of the fields | Result |
|---|---|
| Protocol Buffers, as in checkpoints | prost cannot borrow, so every replica would copy each id and vector. It also skips unknown fields. |
| A list of a serde enum | It allocates, and a field that the encoder forgets is lost without an error. |
| A tag before each postcard value, from a macro | Chosen. A field without a tag does not compile. An unknown tag stops the replica. |

| Who selects the encoding | Result |
|---|---|
| Every caller passes a version | One caller that passes the wrong one stops the replicas of 0.4.0. |
| Always the oldest encoding that has the fields | Safe, but no cluster would use the tagged commands before a feature needs them. |
| `encode` returns the oldest, and the write path asks for its cluster's version | Chosen. The log refuses tagged bytes below version 5. |

The required version, and whether a write is plain, follow from the tags that are set. So a new field cannot be dropped by a positional encoding or by the fast path.
Plain upserts and deletes keep the bytes of version 1 at every version.

## What a bump of the version would have broken

These were found by reading every use of `ClusterVersion::CURRENT`.

| Code | Effect at version 4 | Change |
|---|---|---|
| A forced recovery asked when the *current* version was recorded | The two builds would disagree on which tokens an epoch accepts. | It asks for version 4 or later. |
| An index node of 0.4.0 reads `version_timestamp` only from a log node whose highest version is 4 | Restarted beside an upgraded log node, it would refuse nested paths, `$match` and groups. | A heartbeat's answer reports the lower maximum of the two nodes. |
| A shard of 0.4.0 parses a filter at the subquery's version | It refuses 5, and gives 0 the meaning of version 3. | Subqueries always name 4. |

The record of version 5 replaces the timestamp of version 4. A forced recovery whose log ends exactly with that record refuses all earlier tokens, as it does below version 4.

## A version 3 directory

All nodes stop, and start with this release. A replica behind the log then gets a difference, also before the version rises: with a third replica dead, no entry could commit otherwise.
`version-3-lagging.tar.xz`, written by 6908806, tests both cases. The store still writes the manifest of version 3 until the log records a later version.

## Results

`store_bench --rows 300000 --writes 3000000`, in release builds that alternated on three reserved cores of a busy machine, with four seeds. The difference is within the noise.

| Build | Applying a single-row write, in ns |
|---|---|
| 019f68bd | 870, 833, 823, 901 |
| With one row command | 778, 890, 827, 771 |

`tidegate check faults --upgrade-from` with the release build of 019f68bd, a debug build of this change, every kind of fault, and `--rate 300 --rows 5000`:

| Cluster | Seed | Faults | Writes acknowledged | Reads checked | Violations |
|---|---|---|---|---|---|
| 3 replicas | 51 | 104 | 22,072 | 66,490 | 0 |
| 3 replicas of 2 shards | 52 | 90 | 24,943 | 75,002 | 0 |
