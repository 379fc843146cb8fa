import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { Client } from "tidegate";
import {
  createFixture,
  createRows,
  expectError,
  LONG_TIMEOUT,
  runWhilePaused,
  TestCluster,
  waitUntil,
} from "./harness.js";

let cluster: TestCluster;
before(async () => {
  cluster = await TestCluster.start();
});
after(() => cluster.stop());

test("sessions read their writes while the leader is killed and paused", async () => {
  const firstLeader = await cluster.findLeader();
  const { client, name } = await createFixture(new Client(firstLeader.url));
  assert.deepEqual(client.listNodeIds(), ["r0", "r1", "r2"]);
  const versions = new Array<number>(12).fill(0);
  const notes = client.createSession().openCollection<{ owner: number; version: number }>(name);
  let isRunning = true;

  // A write that applied twice would fail its own condition.
  async function runWorker(owner: number): Promise<void> {
    const id = String(owner);
    for (let commitTimestamp = "0"; isRunning; versions[owner]++) {
      const attributes = { owner, version: versions[owner] };
      const options = { conditions: [{ id, commitTimestamp }], ...LONG_TIMEOUT };
      ({ commitTimestamp } = await notes.upsert([{ id, vector: [owner, 0], attributes }], options));
      const { hits } = await notes.search(
        { vector: [owner, 0], k: 1, filter: { owner } },
        LONG_TIMEOUT,
      );
      assert.deepEqual(hits, [{ id, score: 0, commitTimestamp, attributes }]);
    }
  }
  async function waitForProgress(): Promise<void> {
    const initial = [...versions];
    await waitUntil(() => versions.every((version, owner) => version > initial[owner] + 3));
  }
  async function injectFaults(): Promise<void> {
    await waitForProgress();
    await cluster.killNode(firstLeader);
    await waitForProgress();
    await cluster.restartNode(firstLeader);
    await runWhilePaused([await cluster.findLeader()], waitForProgress);
    await waitForProgress();
  }
  const tasks = [injectFaults(), ...versions.map((_, owner) => runWorker(owner))];
  await Promise.race(tasks).finally(() => {
    isRunning = false;
  });
  await Promise.all(tasks);
});

test("a large write leaves a paused leader before half of its timeout", async () => {
  const leader = await cluster.findLeader();
  const { notes } = await createFixture(cluster);
  const rows = createRows(...Array.from({ length: 5000 }, (_, index) => String(index)));
  await runWhilePaused([leader], async () => {
    await notes.upsert(rows, { timeoutMs: 600_000, signal: AbortSignal.timeout(60_000) });
    assert.equal((await notes.count({}, LONG_TIMEOUT)).count, rows.length);
  });
});

test("timeouts and aborts on a paused cluster report the right outcome", async () => {
  await cluster.waitForAllNodes();
  const { notes } = await createFixture(cluster);
  await notes.upsert(createRows("timeout", "abort", "unsent"), LONG_TIMEOUT);
  const requestIds = new Map<string, string | undefined>();
  await runWhilePaused(cluster.nodes, async () => {
    const signal = AbortSignal.timeout(500);
    const [timeout, abort] = await Promise.all([
      expectError(
        notes.delete({ ids: ["timeout"] }, { timeoutMs: 500 }),
        "OUTCOME_UNKNOWN",
        /timeoutMs 500/,
      ),
      expectError(
        notes.delete({ ids: ["abort"] }, { signal, ...LONG_TIMEOUT }),
        "OUTCOME_UNKNOWN",
        /aborted/,
      ),
      expectError(notes.count({}, { timeoutMs: 500 }), "UNAVAILABLE", /no response/),
      assert.rejects(notes.count({}, { signal, ...LONG_TIMEOUT }), { name: "TimeoutError" }),
    ]);
    assert.equal(abort.cause, signal.reason);
    await assert.rejects(notes.delete({ ids: ["unsent"] }, { signal }), { name: "TimeoutError" });
    requestIds.set("timeout", timeout.requestId).set("abort", abort.requestId);
  });
  for (const [id, requestId] of requestIds) {
    assert.ok(requestId);
    assert.equal(
      (await notes.delete({ ids: [id] }, { requestId, ...LONG_TIMEOUT })).deletedCount,
      1,
    );
  }
  assert.equal((await notes.count({}, LONG_TIMEOUT)).count, 1);
});

test("a read reaches the one node of five that is not paused", async (context) => {
  const large = await TestCluster.start({ replicaCount: 5 });
  context.after(() => large.stop());
  const { notes } = await createFixture(large);
  for (const { id } of large.nodes)
    await notes.count({}, { nodeId: id, onLag: "wait", ...LONG_TIMEOUT });
  await runWhilePaused(large.nodes.slice(0, 4), async () => {
    const reads = Array.from({ length: 50 }, () =>
      notes.count({}, { maxStalenessMs: 600_000, ...LONG_TIMEOUT }),
    );
    for (const { servedBy } of await Promise.all(reads)) assert.equal(servedBy, "r4");
  });
});
