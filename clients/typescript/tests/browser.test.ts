import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync } from "node:fs";
import { rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { basename, join } from "node:path";
import { json as readJson } from "node:stream/consumers";
import { test } from "node:test";
import { relayRequest, startServer, TestCluster, waitUntil } from "./harness.js";

const PAGE = `<script type="module">
  import { Client } from "/index.js";
  async function runRequests() {
    const options = { timeoutMs: 60000 };
    const session = new Client(location.origin).createSession();
    await session.createCollection("notes", { dimension: 2, metric: "l2" }, options);
    const notes = session.openCollection("notes");
    await notes.upsert([{ id: "a", vector: [1, 0], attributes: { order: 2n ** 60n + 1n } }], options);
    const { hits } = await notes.search({ vector: [1, 0], k: 1 }, options);
    const error = await session.deleteCollection("notes", options).catch((error) => error);
    return [String(hits[0].attributes.order), error.code];
  }
  fetch("/result", { method: "POST", body: JSON.stringify(await runRequests().catch(String)) });
</script>`;

test("the package runs in Chromium, which resends a request whose response is lost", async (context) => {
  const cluster = await TestCluster.start({ replicaCount: 1 });
  context.after(() => cluster.stop());
  let result: unknown;
  let deleteCount = 0;
  const server = await startServer(async (request, response) => {
    const { url = "", method } = request;
    if (url === "/") {
      response.writeHead(200, { "content-type": "text/html" }).end(PAGE);
    } else if (url.endsWith(".js")) {
      const source = readFileSync(new URL(basename(url), import.meta.resolve("tidegate")));
      response.writeHead(200, { "content-type": "text/javascript" }).end(source);
    } else if (url === "/result") {
      result = await readJson(request);
      response.end();
    } else if (method === "DELETE" && deleteCount++ > 0) {
      const error = { code: "OVERLOADED", message: "injected", retry_after_ms: 100_000 };
      response.writeHead(429).end(JSON.stringify({ error }));
    } else {
      relayRequest(cluster.urls[0], request, response, method === "DELETE");
    }
  });
  context.after(server.stop);

  const profileDirectory = mkdtempSync(join(tmpdir(), "tidegate-chromium-"));
  const flags = [
    "--headless",
    "--no-sandbox",
    "--no-proxy-server",
    "--disable-background-networking",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
    `--user-data-dir=${profileDirectory}`,
  ];
  const browser = spawn("chromium", [...flags, server.url], { stdio: "ignore", detached: true });
  await once(browser, "spawn");
  const exit = once(browser, "exit");
  context.after(async () => {
    // Chromium's child processes write to the profile after it has exited, so kill the whole group.
    process.kill(-Number(browser.pid), "SIGKILL");
    await exit;
    // Unlike `rmSync`, `rm` lists the directory again when it retries.
    await rm(profileDirectory, { recursive: true, force: true, maxRetries: 10 });
  });
  await waitUntil(() => result !== undefined);
  assert.deepEqual(result, ["1152921504606846977", "OUTCOME_UNKNOWN"]);
});
