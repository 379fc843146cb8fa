# Review of the interfaces

This continues [the design review](design-review.md).

Read in full, without tests: `cli`, `check`, `transfer`, `core`, the Python package, and
the JSON handlers of `server`. The commands of the README (except the
test run), the quick start (except the install from a git URL) and the security page were run as written, on other ports, and worked.

## A node with the cluster secret and no API keys

It joined a cluster that has keys, and treated every local caller as an administrator.

| Option | Outcome |
|---|---|
| Report in heartbeats whether keys are set | Rejected by reasoning: two protocols change, and the node that is wrong has already joined. |
| Derive another peer key when there are no API keys | Rejected by reasoning: the operator would see only a failed handshake. |
| Refuse to start | Chosen. Such a node listens only on loopback and trusts every local process, so its secret protected nothing. |

## A client that never reads

An HTTP/2 client that withholds window and answers pings held its share of the 1 GiB for large responses forever.

| Option | Outcome |
|---|---|
| Reset the stream | Rejected by reasoning: a response's last frame is in h2's buffer, and no task is left that could reset it. |
| Watch the bytes written to the socket | Rejected by reasoning: pings and other streams count as progress. |
| One deadline for a response | Rejected by reasoning: 256 MiB on a slow link looks like a stall. |
| A deadline for each 256 KiB, then close the connection | Chosen: 120 s, or 10 s while over half of the limit is in use. |

Chunks are slices, so nothing is copied. A `Multiplex` stream can hold large responses behind a small frame, so every frame
of a stream is timed, at two uncontended locks each. That cost was not measured. Closing fails the connection's other streams too.
A client that reconnects every 10 s can still take the memory again; there are no quotas for each key.

## Row ids are hashed without a secret

`RowKey` is XXH3 with its default constants, which multiplies the two halves of each 16-byte block. Exchanging the factors
gives two valid UTF-8 ids with one key, without a search. `index/tests/engine/collisions.rs` has such a pair.

| Use of the key | With colliding ids | Now |
|---|---|---|
| A token's own rows | Only the first row was scored, which **broke P8** | All are scored. The lookup no longer ends at the first match; that cost was not measured. |
| Loading a saved index | A row could get the entry of another from the same write | Such a row is indexed again |
| Listing a range of keys | Quadratic in the rows with one tag | One lookup for each tag |
| Get, write, scan pages, import | Correct: they compare ids, or keep equal keys together | |
| The id table | Slow | **Still slow** |

90,000 ids whose keys share their top 12 bits took 7 s to find. Importing them into one node took 3.0, 3.3 and 3.4 s, against
0.09, 0.11 and 0.21 s for ordinary ids (alternating, on a loaded shared machine). Linear probing makes the cost quadratic.

| Option | Why it was not built |
|---|---|
| A random seed in each process | The table's order is the scan order, and a cursor must work on every replica. |
| Permute the key with a replicated secret | Tokens stay valid, but equal keys stay equal, and those can be constructed. Cursors change during an upgrade. |
| Bound the probing, and put the excess in a tree | Equal keys still cost a comparison of ids each, and readers would need a lock. |
| A keyed hash, such as SipHash, with a secret in the log | The only complete fix. Existing tokens, cursors and index files would name no rows, so it needs new versions of all three. |

The attack needs write access and a free choice of ids. The security page says how an application prevents it.

## An overlong string

serde escapes a string of the wrong type into its error, and we parse a failed body twice. No field takes over 4 MiB, so a body above
that size is first searched for a longer string. A 31 MiB string as `k` is refused in 24 to 27 ms, and a 4 MiB one, now the worst case,
in 262 to 270 ms (three runs each, loaded machine). [Before](../serving/request-limits.md), the former took 3.7 s. Visitors that
refuse strings would need `deserialize_any`, which rounds a float32 twice.

## Other findings, all fixed

| Where | Finding |
|---|---|
| Proxy, dumps | No connect timeout. A refused connection, or a lost one during a read, was `OUTCOME_UNKNOWN`. |
| `Server` | An embedding program could listen beyond loopback without TLS. |
| `serve` | An emptied replica without seeds founded a separate database. The data directory was readable by all users. |
| `cluster up` | A restart without the environment dropped authentication. Its files were renamed without a directory sync (no test). |
| `shards remove-node` | The id went into the URL unchecked, so `../members/r1` named another endpoint. |
| `backup` | Two runs with one destination wrote the same temporary file. |
| `export`, `backup` | A file that appeared meanwhile was replaced. `--overwrite` reset the permissions. |
| `.npy` export | The ids were replaced before the vectors were synchronized, so a full disk left old vectors with new ids (no test). |
| `restore` | With a write key it failed at a chosen index kind, after `--replace` had deleted the collections. |
| Parquet import, Python | An infinity became `null`, which drops an attribute, or in a filter matches the rows without it. |
| Python | Float ids in `updates` and `conditions` became `"1.0"`. A connection that discovery had just closed raised "the client is closed" (no test). Searches went to log nodes. |
| `check` | Its own copy of the credential flags ignored `TIDEGATE_TLS_CA`, and its gRPC transport had no TLS without `--tls-ca`. A step's panic was ignored (no tests for these). An unwritable `--history` was found only after the recording. |
| Temporary ports | The fault runner assumed the default ephemeral range, and the demo used ephemeral ports. They and the command tests now share one reservation outside the machine's range. |
| Node ids | `NodeRole::format_node_id` replaces three copies. |

## What remains

- Colliding ids slow the id table, as above.
- Replica 0 with an empty directory and no seeds cannot be told from a new single node.
- A crash between the two renames of a `.npy` export with `--overwrite` leaves old vectors beside new ids. [Since fixed](../rows/import-export.md#output-that-survives-a-kill).
- An interrupted export or backup leaves its `tidegate-output-*.tmp` directory. Fixed likewise.
- `transfer` depends on `store` only for its checksummed file format.
