# A tenant's ids, translated at the API's boundary

## Problem

Tenants shared the ids of a collection. A second tenant's id `1001` was refused with 403, which also told it that the id exists, and importing two Pinecone
namespaces kept half of the rows. A scoped write had to test every stored row that it named, so it never took the path of a plain write, and no request of a restricted key was batched.

## Decision

The stored id is the tenant, U+0000 and the caller's id. The node that accepts a request encodes ids, and the one that answers decodes them. Row keys, tokens, cursors,
checksums, state transfer and the change streams needed no change. A separate tenant column in the store would have changed all of them, and was not built.

- **Reads are translated on their view.** An alias can denote another collection at each watermark, and an index node has no catalog. So `tenant` travels in subqueries, and
  `find_hits` adds the equality. Subqueries return stored ids, which the merge needs for own rows.
- **Writes are translated with the node's catalog, which can be outdated.** The plan was to leave the log unchanged. But the store cannot tell an encoded id from a
  caller's id that contains U+0000, so a lagging node would have stored the wrong form. A command therefore names the `tenant_attribute` that it was translated for,
  and the store refuses another without recording a result. The node then catches up and translates again. It does the same before it returns a refusal that depends on the catalog.
  It keeps a request for that only up to 64 KiB; a larger one gets `UNAVAILABLE`.
- **A scope that only names the tenant is left out of the command**, because the stored ids already confine the write. It is then a plain write.
- **The spellings of a UUID are one tenant.** The first design took a tenant as bytes, but a filter equates those spellings, so two such tenants would have read each other's rows.
  Date-times have the same property and no sensible normal form, and are refused.
- **An unset tenant is refused**: null over HTTP, `None` in Python, `undefined` in TypeScript. It would otherwise cover all tenants.
- **Import** makes each upsert conditional on its row's version. One request for each tenant would make batches of single rows if tenants are interleaved, so a condition
  has its own `tenant`, and `GetRequest` has `id_tenants`. **Dumps** have stored ids, since their fingerprints cover those, and a restore writes them unchanged into its staging collection.
  The backup format is now version 3, so that release 0.4 cannot restore them as plain ids.

## Cost of a scoped key

Server CPU for each request in µs, from three alternating runs of 2 s on one core of an overloaded machine. `bench --tenants 1 --dimension 16` sent 8,000 searches/s to 1,000 rows, or 6,000 writes/s to 50,000.

| Build and collection | Search, admin key | Search, scoped key | Write, admin key | Write, scoped key |
|---|---|---|---|---|
| Before, filter | 94, 104, 91 | 113, 146, 111 | 39, 35, 38 | 58, 62, 63 |
| Batched in frames, filter | 96, 94, 95 | 104, 101, 103 | 36, 36, 34 | 54, 60, 56 |
| Batched in frames, `tenant_attribute` | 99, 92, 90 | 95, 98, 96 | 36, 40, 39 | 38, 40, 36 |

In the second run of the first row, both search runs had failed requests. The later build has other changes too, so compare the keys within a row.
Batching more than halves the extra cost of a scoped search; it still parses its scope. Writes gain only from leaving the scope out. A key with `limits` is still not batched.

## Shards

A collection with tenants is placed by tenant (`shard/src/placement/tenants.rs`). The layout lists the tenants with over 1% of a shard, packs them onto the least loaded
shards, and hashes all other names, so a shard's content is still a function of the log. A search asks the shards of its tenant, which also hold any own row that can match, so it needs no log node.

Dividing only the tenants above one shard's size can leave a shard at twice the mean: n + 1 equal tenants on n shards. The planner would then replace the layout forever.
Dividing all above a third bounds it at 4/3, but divides tenants needlessly. Training tries 1, 1/2 and 1/3 in turn, and stops at the first with an imbalance of at most 1.2.

A test counts one subquery for such a search. Its CPU was not measured. Clients do not route by tenant, so most of these searches take one hop from their coordinator;
the list has the names of tenants, and could not be sent to a scoped key as it is.
