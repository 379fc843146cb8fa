import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { Client } from "tidegate";
import {
  createFixture,
  expectError,
  LONG_TIMEOUT,
  relayRequest,
  startServer,
  TestCluster,
} from "./harness.js";

const ADMIN_KEY = "admin-key-of-the-typescript-tests";
const READ_KEY = "read-key-of-the-typescript-tests";
const SETTINGS = { dimension: 2, metric: "l2" } as const;

let cluster: TestCluster;
let foreign: TestCluster;
let secured: TestCluster;
before(async () => {
  cluster = await TestCluster.start();
  foreign = await TestCluster.start({ replicaCount: 1 });
  const environment = {
    TIDEGATE_ADMIN_KEY: ADMIN_KEY,
    TIDEGATE_READ_KEY: READ_KEY,
    TIDEGATE_CLUSTER_SECRET: "cluster-secret-of-the-typescript-tests",
  };
  secured = await TestCluster.start({ replicaCount: 1, environment });
});
after(() => Promise.all([cluster.stop(), foreign.stop(), secured.stop()]));

async function listCollectionNames({ urls }: TestCluster): Promise<string[]> {
  const session = new Client(urls).createSession();
  const { collections } = await session.listCollections({ consistency: "strong", ...LONG_TIMEOUT });
  return collections.map(({ name }) => name);
}

test("seeds of other clusters get no requests", async () => {
  const { name, notes } = await createFixture(
    new Client([...foreign.urls, ...secured.urls, ...cluster.urls]),
  );
  for (let index = 0; index < 20; index++) await notes.count({}, LONG_TIMEOUT);
  assert.ok((await listCollectionNames(cluster)).includes(name));
  assert.deepEqual(await listCollectionNames(foreign), []);
});

test("tied seeds select no cluster", async () => {
  const urls = [foreign.urls[0], cluster.urls[0]];
  const statuses = await Promise.all(
    urls.map(async (url) => (await fetch(`${url}/v1/status`)).text()),
  );
  const client = new Client(urls, {
    fetch: async (url) => new Response(statuses[urls.indexOf(new URL(url).origin)]),
  });
  await expectError(
    client.createSession().createCollection("tied", SETTINGS, { timeoutMs: 500 }),
    "UNAVAILABLE",
    /belongs to cluster/,
  );
});

test("another cluster that takes over a verified URL applies no write", async (context) => {
  let [targetUrl] = cluster.urls;
  const proxy = await startServer((request, response) =>
    relayRequest(targetUrl, request, response),
  );
  context.after(proxy.stop);
  const { client } = await createFixture(new Client(proxy.url, { discoverMembers: false }));
  [targetUrl] = foreign.urls;
  await assert.rejects(
    client.createSession().createCollection("misplaced", SETTINGS, { timeoutMs: 2000 }),
    /cluster/,
  );
  assert.deepEqual(await listCollectionNames(foreign), []);
});

test("a client moves to a cluster that replaces every member", async (context) => {
  const original = await TestCluster.start({ replicaCount: 1 });
  const { client, notes } = await createFixture(original).finally(() => original.stop());
  const replacement = await TestCluster.start({ replicaCount: 1, basePort: original.basePort });
  context.after(() => replacement.stop());
  await expectError(notes.count({}, LONG_TIMEOUT), "INVALID_TOKEN");
  const { name } = await createFixture(client);
  assert.deepEqual(await listCollectionNames(replacement), [name]);
});

test("a client with TLS seeds uses no plaintext URL", async () => {
  const origins = new Set<string>();
  const seedUrl = cluster.urls[0].replace("http:", "https:");
  const client = new Client(seedUrl, {
    fetch: (url, init) => {
      origins.add(new URL(url).origin);
      return fetch(url.replace("https:", "http:"), init);
    },
  });
  await createFixture(client);
  assert.deepEqual([...origins], [seedUrl]);
});

test("a wrong or weak key is reported before the timeout", async () => {
  await createFixture(new Client(secured.urls, { apiKey: ADMIN_KEY }));
  const options = { timeoutMs: 600_000, signal: AbortSignal.timeout(60_000) };
  for (const [apiKey, code] of [
    ["wrong", "UNAUTHENTICATED"],
    [READ_KEY, "PERMISSION_DENIED"],
  ] as const) {
    const session = new Client(secured.urls, { apiKey }).createSession();
    await expectError(session.createCollection("refused", SETTINGS, options), code);
  }
});

test("a key with a scope uses only its own rows", async () => {
  const admin = new Client(secured.urls, { apiKey: ADMIN_KEY }).createSession();
  await admin.createCollection("tenants", { dimension: 1, metric: "l2" }, LONG_TIMEOUT);
  await admin.openCollection("tenants").upsert([{ id: "other", vector: [1] }], LONG_TIMEOUT);
  const scope = { tenantId: "a", org_id: 7 };
  const limits = { concurrentReads: 8, writesPerSecond: 200 };
  const settings = { role: "write", collections: ["tenants"], scope, limits } as const;
  const { key } = await admin.createKey("a", settings, LONG_TIMEOUT);
  assert.deepEqual((await admin.listKeys(LONG_TIMEOUT)).keys, [{ name: "a", ...settings }]);
  await assert.rejects(admin.createKey("b", { role: "read", scope: undefined as never }), /scope/);

  const session = new Client(secured.urls, { apiKey: key }).createSession();
  const rows = session.openCollection("tenants");
  await rows.upsert([{ id: "own", vector: [1], attributes: scope }], LONG_TIMEOUT);
  assert.equal((await rows.count({}, LONG_TIMEOUT)).count, 1);
  assert.equal((await session.listCollections(LONG_TIMEOUT)).collections.length, 1);
  await assert.rejects(rows.delete({ ids: ["other"] }, LONG_TIMEOUT), /scope/);
  await admin.deleteKey("a", LONG_TIMEOUT);
  assert.deepEqual((await admin.listKeys(LONG_TIMEOUT)).keys, []);
});
