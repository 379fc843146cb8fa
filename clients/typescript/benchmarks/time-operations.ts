/**
 * Times the client against plain `fetch` with `JSON.stringify`, alternately, on one node.
 * After `./check.sh lint`, run `TIDEGATE_BINARY=… node build/benchmarks/time-operations.js`.
 */

import assert from "node:assert/strict";
import { createRequestId } from "tidegate";
import { createFixture, LONG_TIMEOUT, listIds, TestCluster } from "../tests/harness.js";

const ROUND_COUNT = 5;
type Operation = () => Promise<unknown>;

/** Returns the wall time and this process's CPU time of one call, in milliseconds. */
async function measureOperation(run: Operation, callCount: number): Promise<[number, number]> {
  const [startTime, startUsage] = [performance.now(), process.cpuUsage()];
  for (let index = 0; index < callCount; index++) await run();
  const { user, system } = process.cpuUsage(startUsage);
  return [(performance.now() - startTime) / callCount, (user + system) / 1000 / callCount];
}

async function printComparison(
  label: string,
  callCount: number,
  ...operations: Operation[]
): Promise<void> {
  const samples: number[][] = [[], [], [], []];
  for (let round = 0; round < ROUND_COUNT; round++) {
    for (const [index, run] of operations.entries()) {
      const [wallMs, cpuMs] = await measureOperation(run, callCount);
      samples[2 * index].push(wallMs);
      samples[2 * index + 1].push(cpuMs);
    }
  }
  const medians = samples.map((times) =>
    times.sort((left, right) => left - right)[ROUND_COUNT >> 1].toFixed(2),
  );
  console.log(`| ${label} | ${medians.join(" | ")} |`);
}

const cluster = await TestCluster.start({ replicaCount: 1 });
try {
  console.log(
    "| Request (median ms) | Client wall | Client CPU | fetch wall | fetch CPU |\n|---|---|---|---|---|",
  );
  for (const dimension of [64, 768]) {
    const { name, notes } = await createFixture(cluster, dimension);
    const postJson = async (operation: string, body: object): Promise<unknown> => {
      const response = await fetch(`${cluster.urls[0]}/v1/collections/${name}/${operation}`, {
        method: "POST",
        body: JSON.stringify({ ...body, timeout_ms: LONG_TIMEOUT.timeoutMs }),
      });
      assert.equal(response.status, 200);
      return response.json();
    };
    const rows = Array.from({ length: 1000 }, (_, index) => ({
      id: `row-${index}`,
      vector: Array.from({ length: dimension }, () => Math.fround(Math.random() - 0.5)),
      attributes: { team: `team-${index % 7}`, priority: index, body: "word ".repeat(40) },
    }));
    const [ids, firstRows, query] = [
      listIds(rows),
      rows.slice(0, 1),
      { vector: rows[0].vector, k: 10 },
    ];
    const runConcurrently = (run: Operation) => () =>
      Promise.all(Array.from({ length: 64 }, () => measureOperation(run, 10)));
    const searches = [() => notes.search(query, LONG_TIMEOUT), () => postJson("search", query)];
    const upserts = [
      () => notes.upsert(firstRows, LONG_TIMEOUT),
      () => postJson("write", { upserts: firstRows, request_id: createRequestId() }),
    ];
    await printComparison(
      `Upsert 1,000 x ${dimension}`,
      2,
      () => notes.upsert(rows, LONG_TIMEOUT),
      () => postJson("write", { upserts: rows, request_id: createRequestId() }),
    );
    await printComparison(
      `Get 1,000 x ${dimension}`,
      2,
      () => notes.get(ids, LONG_TIMEOUT),
      () => postJson("get", { ids }),
    );
    await printComparison(`Upsert 1 x ${dimension}`, 100, ...upserts);
    await printComparison(`Top-10 search x ${dimension}`, 300, ...searches);
    await printComparison(
      `640 searches x ${dimension}, 64 at a time`,
      1,
      ...searches.map(runConcurrently),
    );
    await printComparison(
      `640 upserts x ${dimension}, 64 at a time`,
      1,
      ...upserts.map(runConcurrently),
    );
  }
} finally {
  await cluster.stop();
}
