import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { Client, type Filter, type Upsert } from "tidegate";
import {
  createFixture,
  createRows,
  expectError,
  LONG_TIMEOUT,
  listIds,
  TestCluster,
} from "./harness.js";

interface Ticket {
  team: "billing" | "sales";
  priority: number;
  body?: string;
  tags?: string[];
  customer?: { id: number };
}

const TICKETS: Upsert<Ticket>[] = [
  { id: "a", vector: [0, 0], attributes: { team: "billing", priority: 1, tags: ["urgent"] } },
  { id: "b", vector: [1, 0], attributes: { team: "sales", priority: 2, customer: { id: 7 } } },
  {
    id: "c",
    vector: [3, 0],
    attributes: { team: "billing", priority: 3, body: "Refund ORD-88213" },
  },
];

let cluster: TestCluster;
let shardedCluster: TestCluster;
before(async () => {
  cluster = await TestCluster.start();
  shardedCluster = await TestCluster.start({ replicaCount: 1, flags: ["--shards=2"] });
  await shardedCluster.waitForAllNodes();
});
after(() => Promise.all([cluster.stop(), shardedCluster.stop()]));

for (const topology of ["unsharded", "sharded"]) {
  const getCluster = (): TestCluster => (topology === "sharded" ? shardedCluster : cluster);

  test(`tenants have their own ids (${topology})`, async () => {
    const session = new Client(getCluster().urls[0]).createSession();
    const settings = { dimension: 1, metric: "l2", tenantAttribute: "org" } as const;
    await session.createCollection("tenants", settings, LONG_TIMEOUT);
    assert.equal((await session.getCollection("tenants", LONG_TIMEOUT)).tenantAttribute, "org");
    const all = session.openCollection("tenants");
    await all.bulkLoad(
      ["a", "b", "c", "c"].map((org, value) => ({ id: "1", vector: [value], attributes: { org } })),
    );
    const own = all.withTenant("b");
    await own.upsert([{ id: "2", vector: [9] }], LONG_TIMEOUT);
    await all.withTenant("a").delete({ ids: ["2"] }, LONG_TIMEOUT);
    const { hits } = await all.search({ vector: [0], k: 9 }, LONG_TIMEOUT);
    assert.deepEqual(
      hits.map(({ tenant, id, score }) => `${tenant}/${id}=${score}`),
      ["a/1=0", "b/1=1", "c/1=3", "b/2=9"],
    );
    assert.deepEqual(listIds((await own.search({ id: "1", k: 9 }, LONG_TIMEOUT)).hits), ["2"]);
    assert.deepEqual((await own.get(["2"], LONG_TIMEOUT)).rows[0]?.attributes, { org: "b" });
    assert.equal((await own.count({}, LONG_TIMEOUT)).count, 2);
    assert.throws(() => all.withTenant(undefined as unknown as string), /tenant must be a string/);
  });

  test(`groups, attribute lists, aliases and their conditions work (${topology})`, async () => {
    const session = new Client(getCluster().urls[0]).createSession();
    await session.createCollection("grouped", { dimension: 2, metric: "l2" }, LONG_TIMEOUT);
    await session.setAlias("live tickets", "grouped", LONG_TIMEOUT);
    const tickets = session.openCollection<Ticket>("live tickets");
    const conditions = [{ collection: "grouped", id: "a", commitTimestamp: "0" }];
    await tickets.upsert(TICKETS, { conditions, ...LONG_TIMEOUT });
    await assert.rejects(tickets.upsert(TICKETS, { conditions, ...LONG_TIMEOUT }), {
      code: "FAILED_PRECONDITION",
    });

    const { hits } = await tickets.search(
      { vector: [0, 0], k: 3, groupBy: "team", includeAttributes: ["priority"] },
      LONG_TIMEOUT,
    );
    assert.deepEqual(
      hits.map((hit) => hit.attributes),
      [{ priority: 1 }, { priority: 2 }],
    );
    const { rows } = await tickets.get(["b"], {
      includeAttributes: ["customer.id"],
      ...LONG_TIMEOUT,
    });
    assert.deepEqual(rows[0].attributes, { customer: { id: 7 } });
    const page = await tickets.scan({ includeAttributes: false }, LONG_TIMEOUT);
    assert.equal(page.rows[0].attributes, undefined);

    await session.deleteAlias("live tickets", LONG_TIMEOUT);
    assert.deepEqual((await session.getCollection("grouped", LONG_TIMEOUT)).aliases, []);
    await session.deleteCollection("grouped", LONG_TIMEOUT);
  });

  test(`collections are managed (${topology})`, async () => {
    const session = new Client(getCluster().urls[0]).createSession();
    const name = "a b?#%2e é";
    await session.createCollection(name, { dimension: 3, metric: "dot" }, LONG_TIMEOUT);
    await expectError(
      session.createCollection(name, { dimension: 4, metric: "dot" }, LONG_TIMEOUT),
      "ALREADY_EXISTS",
    );
    await session.rebuildIndex(name, { index: "graph", ...LONG_TIMEOUT });
    const { dimension, metric, index } = await session.getCollection(name, {
      consistency: "strong",
      maxStalenessMs: 9000,
      onLag: "wait",
      ...LONG_TIMEOUT,
    });
    assert.deepEqual([dimension, metric, index], [3, "dot", "graph"]);
    const { collections } = await session.listCollections(LONG_TIMEOUT);
    assert.ok(collections.some((collection) => collection.name === name));
    const { commitTimestamp } = await session.deleteCollection(name, LONG_TIMEOUT);
    const error = await expectError(session.getCollection(name, LONG_TIMEOUT), "NOT_FOUND");
    assert.ok(BigInt(error.watermark ?? 0) >= BigInt(commitTimestamp));
  });

  test(`a float16 collection rounds its vectors (${topology})`, async () => {
    const { session, name } = await createFixture(getCluster());
    const settings = { dimension: 1, metric: "l2", vectorType: "float16" } as const;
    await session.createCollection(`${name}-16`, settings, LONG_TIMEOUT);
    assert.equal((await session.getCollection(`${name}-16`, LONG_TIMEOUT)).vectorType, "float16");
    const notes = session.openCollection(`${name}-16`);
    await notes.upsert([{ id: "a", vector: [2049] }], LONG_TIMEOUT);
    const { hits } = await notes.search({ vector: [0], k: 1 }, LONG_TIMEOUT);
    assert.equal(hits[0]?.score, 2048);
  });

  test(`text ranks alone or with a vector (${topology})`, async () => {
    const { session, name, notes } = await createFixture<Ticket>(getCluster());
    await notes.upsert(TICKETS, LONG_TIMEOUT);
    await session.updateCollection(name, { textAttributes: ["body"] }, LONG_TIMEOUT);
    const { textAttributes } = await session.getCollection(name, LONG_TIMEOUT);
    assert.deepEqual(textAttributes, ["body"]);
    const query = { text: { query: "where is 88213?" }, k: 2 };
    assert.deepEqual(listIds((await notes.search(query, LONG_TIMEOUT)).hits), ["c"]);
    const { hits } = await notes.search({ ...query, vector: [0, 0] }, LONG_TIMEOUT);
    assert.deepEqual(
      hits.map((hit) => hit.id),
      ["c", "a"],
    );
    assert.deepEqual(
      hits.map((hit) => [hit.vectorScore, Math.sign(hit.textScore ?? -1)]),
      [
        [3, 1],
        [0, 0],
      ],
    );
    const near = await notes.search({ ...query, vector: [0, 0], minVectorScore: 2 }, LONG_TIMEOUT);
    assert.deepEqual(listIds(near.hits), ["a", "b"]);
  });

  test(`a delete past maxDeletedCount changes nothing (${topology})`, async () => {
    const { notes } = await createFixture<Ticket>(getCluster());
    await notes.upsert(TICKETS, LONG_TIMEOUT);
    const deleteRows = (maxDeletedCount: number) =>
      notes.delete({ filter: { team: "billing" } }, { ...LONG_TIMEOUT, maxDeletedCount });
    await assert.rejects(deleteRows(1), {
      code: "FAILED_PRECONDITION",
      message: /max_deleted_count is 1/,
    });
    assert.equal((await deleteRows(2)).deletedCount, 2);
  });

  test(`searches take every option (${topology})`, async () => {
    const { notes } = await createFixture<Ticket>(getCluster());
    await notes.upsert(TICKETS, LONG_TIMEOUT);
    const { hits } = await notes.search(
      { vector: new Float32Array([3, 0]), k: 2, filter: { team: "billing" } },
      LONG_TIMEOUT,
    );
    assert.deepEqual(
      hits.map((hit) => [hit.id, hit.score, hit.attributes.priority]),
      [
        ["c", 0, 3],
        ["a", 3, 1],
      ],
    );
    const { results } = await notes.searchBatch(
      [
        { id: "a", k: 5, exact: true },
        { vector: [0, 0], k: 5, scoreThreshold: 2, includeAttributes: false },
      ],
      LONG_TIMEOUT,
    );
    assert.deepEqual(
      results.map((result) => listIds(result.hits)),
      [
        ["b", "c"],
        ["a", "b"],
      ],
    );
    assert.equal(results[1].hits[0].attributes, undefined);
  });

  test(`filters select rows (${topology})`, async () => {
    const { notes } = await createFixture<Ticket>(getCluster());
    await notes.upsert(TICKETS, LONG_TIMEOUT);
    const cases: [Filter<Ticket>, string[]][] = [
      [{ body: { $match: "ord-88213 REFUND" } }, ["c"]],
      [{ priority: { $gt: 1, $lte: 3 } }, ["b", "c"]],
      [{ $or: [{ tags: "urgent" }, { "customer.id": { $in: [7] } }] }, ["a", "b"]],
      [{ $not: { customer: { $exists: true } }, tags: null }, ["c"]],
    ];
    for (const [filter, expectedIds] of cases) {
      const ids = [];
      for await (const row of notes.iterateRows(
        { filter, limit: 1, includeVectors: false },
        LONG_TIMEOUT,
      )) {
        assert.equal(row.vector, undefined);
        ids.push(row.id);
      }
      assert.deepEqual(ids.sort(), expectedIds);
      assert.equal((await notes.count({ filter }, LONG_TIMEOUT)).count, expectedIds.length);
    }
  });

  test(`rows are updated and deleted (${topology})`, async () => {
    const { notes } = await createFixture<Ticket>(getCluster());
    const { commitTimestamp } = await notes.upsert(TICKETS, LONG_TIMEOUT);
    const options = { conditions: [{ id: "a", commitTimestamp }], ...LONG_TIMEOUT };
    const update = await notes.update(
      [{ id: "a", attributes: { priority: 9, tags: null } }],
      options,
    );
    await expectError(notes.delete({ ids: ["a"] }, options), "FAILED_PRECONDITION");
    assert.deepEqual((await notes.get(["a", "absent"], LONG_TIMEOUT)).rows, [
      {
        id: "a",
        vector: [0, 0],
        attributes: { priority: 9, team: "billing" },
        commitTimestamp: update.commitTimestamp,
      },
    ]);
    const filter = { team: "billing" } as const;
    for (const selector of [{ ids: ["a", "b"], filter }, { filter }, { ids: ["a", "b"] }]) {
      assert.equal((await notes.delete(selector, LONG_TIMEOUT)).deletedCount, 1);
    }
    assert.deepEqual((await notes.scan({}, LONG_TIMEOUT)).rows, []);
  });
}

test("attributes keep their names and values", async () => {
  const { notes } = await createFixture(cluster);
  const attributes = {
    integers: [2n ** 53n + 1n, -(2n ** 63n), 10n ** 30n + 1n, Number.MAX_SAFE_INTEGER],
    floats: [2 ** 53, 2 ** 60, 1e21, 0.1 + 0.2, 5e-324],
    snake_case: { camelCase: 2n ** 64n - 1n, vector: "text", filter: {}, commit_timestamp: null },
    text: '\\":12345678901234567890,[98765432109876543210] 😀\u0000\\',
    ["__proto__"]: 2n ** 60n,
  };
  const created = new Date("2026-03-01T12:00:00.040Z");
  await notes.upsert(
    [{ id: "a", vector: [1e16, 0], attributes: { ...attributes, created, omitted: undefined } }],
    LONG_TIMEOUT,
  );
  const [row] = (await notes.get(["a"], LONG_TIMEOUT)).rows;
  assert.deepEqual(row.attributes, { ...attributes, created: created.toISOString() });
  assert.deepEqual(row.vector, [1e16, 0]);
  for (const [integers, expectedCount] of [
    [2n ** 53n + 1n, 1],
    [2n ** 53n, 0],
  ] as const) {
    assert.equal(
      (await notes.count({ filter: { integers, created } }, LONG_TIMEOUT)).count,
      expectedCount,
    );
  }
});

test("vectors keep every bit of their float32 values", async () => {
  const { notes } = await createFixture(cluster, 4096);
  const patterns = Uint32Array.from({ length: 200_000 }, (_, index) =>
    Math.imul(index, 0x9e3779b1),
  );
  const powersOfTen = Array.from({ length: 62 }, (_, index) => 10 ** (index - 45));
  const components = new Float32Array([
    -0,
    ...powersOfTen,
    ...new Float32Array(patterns.buffer),
  ]).filter((value) => Math.abs(value) < 1e17);
  const rows = Array.from({ length: 32 }, (_, index) => ({
    id: String(index),
    vector: components.slice(4096 * index, 4096 * (index + 1)),
  }));
  await notes.upsert(rows, LONG_TIMEOUT);
  const stored = await notes.get(listIds(rows), LONG_TIMEOUT);
  assert.deepEqual(
    stored.rows.map(({ id, vector }) => ({ id, vector: new Float32Array(vector) })),
    rows,
  );
});

test("bulkLoad spans batches, and keeps the last row of a repeated id", async () => {
  const { notes } = await createFixture(cluster);
  async function* generateRows(): AsyncGenerator<Upsert> {
    for (let index = 0; index < 12_000; index++) yield { id: String(index), vector: [index, 0] };
    yield* createRows("0", "0");
  }
  assert.equal((await notes.bulkLoad(generateRows())).rowCount, 12_002);
  assert.equal((await notes.count({}, LONG_TIMEOUT)).count, 12_000);
  assert.deepEqual((await notes.get(["0"], LONG_TIMEOUT)).rows[0].vector, [1, 0]);
});

test("invalid input is refused and changes nothing", async () => {
  const { session, notes } = await createFixture(cluster);
  await notes.upsert([{ id: "a", vector: [0, 0], attributes: { team: "x" } }], LONG_TIMEOUT);
  const circular: Record<string, unknown> = {};
  circular.self = circular;
  const upsertValue = (value: unknown): Promise<unknown> =>
    notes.upsert([{ id: "b", vector: [0, 0], attributes: { value } }], LONG_TIMEOUT);
  const cases: [() => Promise<unknown>, RegExp][] = [
    [() => notes.delete({ filter: { team: "x", owner: undefined } }), /owner .* got undefined/],
    [() => notes.delete({ filter: { $and: [{ team: "x" }, {}] } }), /must not be \{\}/],
    [() => notes.delete({ ids: ["a"], filter: undefined as never }), /selector/],
    [() => notes.delete({ ids: undefined as never, filter: { team: "x" } }), /selector/],
    [() => notes.delete({ ids: ["a"], where: { team: "y" } } as never), /where/],
    [() => notes.delete({ ids: "a" as never }, LONG_TIMEOUT), /deletes/],
    [() => notes.count({ filter: { owner: undefined } }), /filter.owner/],
    [() => notes.count({ filters: {} } as never, LONG_TIMEOUT), /filters/],
    [() => notes.count({}, { timeout_ms: 5 } as never), /camel case/],
    [() => notes.count({}, { timeoutMs: Number.NaN }), /timeoutMs/],
    [() => notes.search({ vector: [0, 1e39], k: 1 }), /vector\[1\] .* 1e\+39/],
    [() => notes.search({ vector: [0, null as never], k: 1 }), /vector\[1\]/],
    [() => notes.upsert(undefined as never), /upserts/],
    [() => upsertValue(Number.NaN), /upserts\[0\].attributes.value .* NaN/],
    [() => upsertValue(new Date(Number.NaN)), /Invalid Date/],
    [() => upsertValue(new Map([["a", 1]])), /Map/],
    [() => upsertValue([undefined]), /value\[0\]/],
    [() => upsertValue(circular), /circular/],
    [() => upsertValue("é".repeat(2 ** 24)), /request has \d+ bytes/],
    [() => session.deleteCollection(".."), /name/],
    [() => session.getCollection("\ud800"), /name/],
    [async () => new Client("localhost:7420"), /url/],
    [async () => new Client(cluster.urls, { api_key: "key" } as never), /api_key/],
  ];
  for (const [sendRequest, pattern] of cases)
    await expectError(sendRequest(), "INVALID_ARGUMENT", pattern);
  assert.deepEqual(listIds((await notes.scan({}, LONG_TIMEOUT)).rows), ["a"]);
});
