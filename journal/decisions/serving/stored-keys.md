# API keys in the log, with collections and scopes

Any write key could delete every collection, and changing a key took a restart of every node.

## How a node learns a key

A revoked key must fail everywhere within 5 s, whatever the read options, and a new key should work at once.

| Option | Why not |
|---|---|
| Look the key up in the local store | Index nodes have no log, and a node that is cut off would accept a revoked key forever |
| Send all keys to index nodes with heartbeats | Up to 10,000 keys to each of 1,000 nodes for every change, and a second freshness proof |
| Look it up at each read's watermark | `max_staleness_ms` would decide how long a revoked key lives |
| **An ordinary read, `FindKey`, and a lease** | Chosen |

The read allows 3 s of staleness, and the lease is 2 s from before it, on the boot clock. The gate already waits, forwards and
proves freshness for both roles, so the server has one mechanism. A key in use is renewed in the background after 0.5 s.
A miss is repeated as a strong read, which makes a new key work on a lagging node. At most 256 of those run at once.
The cost: these keys fail on a node without a quorum, even for `/v1/status`.

## The same key for every copy of a request

Only one copy of a write applies, but any copy may return. A random secret for each copy would return a key that the log lacks.
The secret is therefore an HMAC of the `request_id` and the name, under the cluster secret. Letting clients generate the secret
would not help `curl`. Storing it for repeats would put it on disk.

## Where a scope is enforced

- **Filters.** The receiving node splices the scope's members into the filter's top-level object. Wrapping both in `$and`
  would cost a level of the depth limit, and gRPC's raw text could close the wrapper early.
- **The rest of a read** uses `options.scope`: `get`, the row of a search by id, dumps, and text statistics.
- **Written attributes** are checked before the log, and must be scalars: `"tenant": ["a", "b"]` satisfies the filter of `a`, and would appear in the searches of `b`.
- **Stored rows** are checked at apply. A staged write checks them during its preparation, so its commit stays bounded.
  The scope follows the postcard bytes of a command, because a new field would change released variants, and a wrapping
  variant would need an arm wherever a command is inspected.
- A delete of another tenant's id is refused instead of ignored. An upsert reveals the id anyway, and one rule is easier to state.

## Collections are names

A key lists names, and an alias is one. Checking the resolved collection instead would break a key at each move of its alias,
which is what aliases are for, and needs a check at the watermark in every read path. A limited key can only point a listed alias at a listed name.

## BM25

Collection-wide term counts let a tenant test which words others have. A scoped search therefore counts only its own rows, and gets
exactly the scores of a collection that has no others. Under 0.1% of the rows, it tokenizes them. Otherwise it marks them in each
segment, which visits every document. Statistics for each tenant in the index would be faster, but a scope can name any attribute.

## Not done

The requests of a limited key leave the batches of a frame, because those are never decoded in the server.

## What was measured

This change adds behavior, not speed. Its CPU cost was not measured by itself.
