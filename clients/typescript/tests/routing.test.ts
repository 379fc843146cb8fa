/** Routing and the retry budget, against nodes that a `fetch` function simulates. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { Client } from "tidegate";
import { LONG_TIMEOUT } from "./harness.js";

const MEMBERS = ["r0", "r1"].map((id) => ({ node_id: id, url: `http://${id}.invalid` }));

function createStatus(nodeId: string): Response {
  return Response.json({
    node_id: nodeId,
    cluster_id: "7",
    leader_id: "r0",
    is_ready: true,
    members: MEMBERS,
    index_nodes: [],
  });
}

function createRefusal(code: string): Response {
  return Response.json({ error: { code, message: "simulated" } }, { status: 503 });
}

test("a pinned read reaches its node although a balancer has switched", async () => {
  const client = new Client("http://balancer.invalid", {
    fetch: async (url, init) => {
      const { hostname, pathname } = new URL(String(url));
      const name = hostname.replace(".invalid", "");
      if (pathname === "/v1/status") return createStatus(name === "balancer" ? "r0" : name);
      const nodeId = name === "balancer" ? "r1" : name;
      if ((new Headers(init?.headers).get("tidegate-node-id") ?? nodeId) !== nodeId)
        return createRefusal("UNAVAILABLE");
      return Response.json({ count: 0, token: "a", watermark: "1", served_by: nodeId });
    },
  });
  const notes = client.createSession().openCollection("notes");
  for (let index = 0; index < 20; index++) {
    assert.equal((await notes.count({}, { nodeId: "r0", ...LONG_TIMEOUT })).servedBy, "r0");
  }
});

test("a distant node gets no reads once its round trip is known", async () => {
  const requestedIds = new Set<string>();
  const client = new Client(MEMBERS[0].url, {
    fetch: async (url) => {
      const { hostname, pathname } = new URL(String(url));
      const nodeId = hostname.replace(".invalid", "");
      if (pathname.endsWith("/count")) requestedIds.add(nodeId);
      if (nodeId === "r1") await new Promise((resolve) => setTimeout(resolve, 80));
      if (pathname === "/v1/status") return createStatus(nodeId);
      return Response.json({ count: 0, token: "a", watermark: "1", served_by: nodeId });
    },
  });
  const notes = client.createSession().openCollection("notes");
  for (const nodeId of ["r0", "r1", "r1", "r1"]) await notes.count({}, { nodeId, ...LONG_TIMEOUT });
  requestedIds.clear();
  for (let index = 0; index < 40; index++) await notes.count({}, LONG_TIMEOUT);
  assert.deepEqual([...requestedIds], ["r0"]);
});

test("retries of OVERLOADED need credit while a copy waits on a paused leader", async () => {
  const writeCount = 100;
  let refusalCount = 0;
  const client = new Client(MEMBERS[0].url, {
    fetch: async (url, init) => {
      const { hostname, pathname } = new URL(String(url));
      const nodeId = hostname.replace(".invalid", "");
      if (pathname === "/v1/status") return createStatus(nodeId);
      if (nodeId === "r0") {
        return new Promise((_, reject) => init?.signal?.addEventListener("abort", reject));
      }
      if (init?.method === "POST") refusalCount++;
      return createRefusal("OVERLOADED");
    },
  });
  const startTime = performance.now();
  const notes = client.createSession().openCollection("notes");
  await Promise.all(
    Array.from({ length: writeCount }, () =>
      assert.rejects(notes.delete({ ids: ["a"] }, { timeoutMs: 2000 })),
    ),
  );
  // Each write has one failover copy. The credit starts at 20, and grows by 20 a second.
  const credit = 20 + 0.1 * writeCount + (20 * (performance.now() - startTime)) / 1000;
  assert.ok(refusalCount <= writeCount + credit, `${refusalCount} refusals`);
});

test("the status lists no indexes", async () => {
  const answeredQueries = new Set<string>();
  const client = new Client(MEMBERS[0].url, {
    fetch: async (url) => {
      const { pathname, search } = new URL(String(url));
      if (pathname !== "/v1/status") return Response.json({ count: 0, token: "a" });
      answeredQueries.add(search);
      return createStatus("r0");
    },
  });
  await client.createSession().openCollection("notes").count({}, LONG_TIMEOUT);
  assert.deepEqual([...answeredQueries], ["?index_limit=0"]);
});
