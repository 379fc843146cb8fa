import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { Client, type Collection } from "tidegate";
import {
  createFixture,
  createRows,
  expectError,
  LONG_TIMEOUT,
  listIds,
  setFaults,
  TestCluster,
  waitUntil,
} from "./harness.js";

let cluster: TestCluster;
before(async () => {
  cluster = await TestCluster.start();
});
after(() => cluster.stop());

/** Returns the tokens of `rowCount` overlapping writes. */
async function upsertConcurrently(notes: Collection, rowCount: number): Promise<string[]> {
  const writes = Array.from({ length: rowCount }, (_, index) =>
    notes.upsert(createRows(`row-${index}`), LONG_TIMEOUT),
  );
  return (await Promise.all(writes)).map(({ token }) => token);
}

/** Runs `run` with the id of a follower that receives nothing from its peers. */
async function runWithLaggingNode(run: (nodeId: string) => Promise<void>): Promise<void> {
  const leader = await cluster.findLeader();
  const [follower] = cluster.nodes.filter((node) => node !== leader);
  const peerIds = listIds(cluster.nodes.filter((node) => node !== follower));
  await setFaults(follower, { blocked_inbound: peerIds, blocked_outbound: peerIds });
  try {
    await run(follower.id);
  } finally {
    await setFaults(follower, {});
  }
}

/** Only a token can make the lagging node refuse this read. */
async function expectNotReady(notes: Collection, nodeId: string): Promise<void> {
  const options = { nodeId, onLag: "fail", maxStalenessMs: 600_000, ...LONG_TIMEOUT } as const;
  await expectError(notes.count({}, options), "NOT_READY");
}

/** A client that holds back the responses to the URLs that match `pattern`. */
class DelayingClient {
  pattern: RegExp | undefined;
  delayedCount = 0;
  readonly client = new Client(cluster.urls, {
    fetch: async (url, init) => {
      const response = await fetch(url, init);
      if (this.pattern?.test(url)) {
        // Delaying only the body keeps the client from hedging.
        const text = await response.text();
        this.delayedCount++;
        return Object.assign(response, {
          text: () => waitUntil(() => !this.pattern).then(() => text),
        });
      }
      return response;
    },
  });
}

test("a late response does not replace the token of a newer write", async () => {
  const delaying = new DelayingClient();
  const { client, session, name, notes } = await createFixture(delaying.client);
  delaying.pattern = /scan/;
  const slowRead = notes.scan({}, LONG_TIMEOUT);
  await waitUntil(() => delaying.delayedCount > 0);
  await runWithLaggingNode(async (nodeId) => {
    await notes.upsert(createRows("a"), LONG_TIMEOUT);
    delaying.pattern = undefined;
    assert.deepEqual((await slowRead).rows, []);
    for (const tokens of [session.listTokens(), await session.getToken(LONG_TIMEOUT)]) {
      await expectNotReady(client.createSession(tokens).openCollection(name), nodeId);
    }
    assert.equal((await notes.count({}, LONG_TIMEOUT)).count, 1);
  });
});

test("a request does not rely on a merge that began before the session's last write", async () => {
  const delaying = new DelayingClient();
  const { client, session, name, notes } = await createFixture(delaying.client);
  await upsertConcurrently(notes, 3);
  delaying.pattern = /token=/;
  const earlyMerge = session.getToken(LONG_TIMEOUT);
  await waitUntil(() => delaying.delayedCount > 0);
  await runWithLaggingNode(async (nodeId) => {
    session.mergeTokens(await upsertConcurrently(client.createSession().openCollection(name), 1));
    const lateMerge = session.getToken(LONG_TIMEOUT);
    delaying.pattern = undefined;
    assert.notEqual(await lateMerge, await earlyMerge);
    await expectNotReady(client.createSession(await lateMerge).openCollection(name), nodeId);
  });
});

test("concurrent requests share one merge of 100 tokens", async () => {
  const mergedGroups = new Set<string>();
  const client = new Client(cluster.urls, {
    fetch: (url, init) => {
      if (url.includes("token="))
        mergedGroups.add(new URL(url).searchParams.getAll("token").join());
      return fetch(url, init);
    },
  });
  const { session, notes } = await createFixture(client);
  const tokens = await upsertConcurrently(notes, 100);
  assert.equal(session.listTokens().length, 100);
  const results = await Promise.all(tokens.map(() => notes.count({}, LONG_TIMEOUT)));
  assert.ok(results.every(({ count }) => count === 100));
  const mergedTokens = [...mergedGroups].join().split(",");
  assert.ok(tokens.every((token) => mergedTokens.includes(token)));
  assert.equal(mergedGroups.size, 13 + 2 + 1);
  await notes.count({}, LONG_TIMEOUT);
  assert.equal(session.listTokens().length, 1);
});

test("the session covers the cause of a refused write", async () => {
  const { client, name, notes } = await createFixture(cluster);
  await runWithLaggingNode(async (nodeId) => {
    await client.createSession().deleteCollection(name, LONG_TIMEOUT);
    await expectError(notes.upsert(createRows("a"), LONG_TIMEOUT), "NOT_FOUND");
    await expectNotReady(notes, nodeId);
  });
});

test("one corrupt token among many is reported", async () => {
  const { client, name, notes } = await createFixture(cluster);
  const session = client.createSession([
    ...(await upsertConcurrently(notes, 20)),
    "corrupt",
    "",
    null,
  ]);
  await expectError(session.openCollection(name).count({}, LONG_TIMEOUT), "INVALID_TOKEN");
  assert.throws(() => client.createSession("a".repeat(513)), { code: "INVALID_TOKEN" });
  assert.equal(await client.createSession("").getToken(), "");
});
