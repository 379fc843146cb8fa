/** A proxy in front of a real node loses, refuses and delays chosen requests. */

import assert from "node:assert/strict";
import type { RequestListener } from "node:http";
import { text as readText } from "node:stream/consumers";
import { after, before, type TestContext, test } from "node:test";
import { type Attributes, Client, createRequestId, type ErrorCode } from "tidegate";
import {
  createFixture,
  createRows,
  expectError,
  type Fixture,
  LONG_TIMEOUT,
  relayRequest,
  startServer,
  TestCluster,
} from "./harness.js";

let cluster: TestCluster;
before(async () => {
  cluster = await TestCluster.start({ replicaCount: 1 });
});
after(() => cluster.stop());

const SHORT_TIMEOUT = { timeoutMs: 3000 };
const ROW_SELECTOR = { ids: ["a"] };
const forwardRequest: RequestListener = (request, response) =>
  relayRequest(cluster.urls[0], request, response);
const dropResponse: RequestListener = (request, response) =>
  relayRequest(cluster.urls[0], request, response, true);

function createRefusal(code: ErrorCode, detail: object = {}): RequestListener {
  return (_, response) =>
    response
      .writeHead(400)
      .end(JSON.stringify({ error: { code, message: "injected", ...detail } }));
}

interface ProxiedFixture extends Fixture<Attributes> {
  /** Sets the handlers of the next POST requests. The last one handles all further requests. */
  setHandlers: (...handlers: RequestListener[]) => void;
}

/** Creates a collection with the row `a`, behind `proxyCount` proxies. */
async function createProxiedFixture(context: TestContext, proxyCount = 1): Promise<ProxiedFixture> {
  let handlers = [forwardRequest];
  const urls = [];
  for (let index = 0; index < proxyCount; index++) {
    const proxy = await startServer((request, response) => {
      if (request.method !== "POST") return forwardRequest(request, response);
      const [handleRequest] = handlers.length > 1 ? handlers.splice(0, 1) : handlers;
      handleRequest(request, response);
    });
    context.after(proxy.stop);
    urls.push(proxy.url);
  }
  const fixture = await createFixture(new Client(urls, { discoverMembers: false }));
  await fixture.notes.upsert(createRows("a"), LONG_TIMEOUT);
  return {
    ...fixture,
    setHandlers: (...next) => {
      handlers = next;
    },
  };
}

test("a write whose responses are lost returns its first result", async (context) => {
  const { notes, setHandlers } = await createProxiedFixture(context);
  setHandlers(dropResponse, dropResponse, forwardRequest);
  assert.equal((await notes.delete(ROW_SELECTOR, LONG_TIMEOUT)).deletedCount, 1);
});

test("a response from before the session's token is refused, and so is its token", async (context) => {
  const { session, notes, setHandlers } = await createProxiedFixture(context);
  let cachedBody = "";
  setHandlers(async (request, response) => {
    const init = { method: "POST", body: await readText(request) };
    cachedBody ||= await (await fetch(cluster.urls[0] + request.url, init)).text();
    response.end(cachedBody);
  });
  assert.equal((await notes.count({}, LONG_TIMEOUT)).count, 1);
  setHandlers(forwardRequest);
  await notes.delete(ROW_SELECTOR, LONG_TIMEOUT);
  const tokens = session.listTokens();
  setHandlers((_, response) => response.end(cachedBody));
  await expectError(notes.count({}, LONG_TIMEOUT), "UNAVAILABLE");
  assert.deepEqual(session.listTokens(), tokens);
});

for (const code of [
  "UNAVAILABLE",
  "OVERLOADED",
  "INVALID_ARGUMENT",
  "INVALID_TOKEN",
  "PERMISSION_DENIED",
] as const) {
  test(`${code} is reported only if no copy may have applied`, async (context) => {
    const { notes, setHandlers } = await createProxiedFixture(context);
    // The hint exceeds the timeout, so no attempt is in flight at the deadline.
    const refuseRequest = createRefusal(code, { retry_after_ms: 100_000 });
    // After `UNAVAILABLE`, the client looks for another node until the timeout.
    const options = code === "UNAVAILABLE" ? SHORT_TIMEOUT : LONG_TIMEOUT;
    setHandlers(refuseRequest);
    await expectError(notes.delete(ROW_SELECTOR, options), code);
    setHandlers(dropResponse, refuseRequest);
    const { requestId } = await expectError(notes.delete(ROW_SELECTOR, options), "OUTCOME_UNKNOWN");
    setHandlers(forwardRequest);
    assert.equal(
      (await notes.delete(ROW_SELECTOR, { requestId, ...LONG_TIMEOUT })).deletedCount,
      1,
    );
  });
}

test("a repeat accounts for the earlier call", async (context) => {
  const { notes, setHandlers } = await createProxiedFixture(context);
  const requestId = createRequestId();
  const idOfOtherProcess = createRequestId().replace(/(?<=^.{14})7000/, "7d6a");
  for (const [id, refusal, expectedCode] of [
    [requestId, "INVALID_TOKEN", "INVALID_TOKEN"],
    [requestId, "OVERLOADED", "OUTCOME_UNKNOWN"],
    [requestId, "INVALID_TOKEN", "OUTCOME_UNKNOWN"],
    [requestId, "REQUEST_EXPIRED", "REQUEST_EXPIRED"],
    [idOfOtherProcess, "PERMISSION_DENIED", "OUTCOME_UNKNOWN"],
  ] as const) {
    setHandlers(createRefusal(refusal, { retry_after_ms: 100_000 }));
    const error = await expectError(
      notes.delete(ROW_SELECTOR, { requestId: id, ...LONG_TIMEOUT }),
      expectedCode,
      /injected/,
    );
    assert.deepEqual([error.requestId, error.retryAfterMs], [id, 100_000]);
  }
});

test("a response that is not from a node leaves the outcome open", async (context) => {
  const { notes, setHandlers } = await createProxiedFixture(context);
  for (const [status, body] of [
    [502, "<html>"],
    [200, "{}"],
    [307, ""],
  ] as const) {
    setHandlers(
      (_, response) => response.writeHead(status).end(body),
      createRefusal("INVALID_TOKEN"),
    );
    await expectError(notes.delete(ROW_SELECTOR, LONG_TIMEOUT), "OUTCOME_UNKNOWN");
  }
});

test("a refused connection leaves a write unapplied", async () => {
  const proxy = await startServer((request, response) => {
    request.headers.connection = "close";
    forwardRequest(request, response);
  });
  const { notes } = await createFixture(new Client(proxy.url, { discoverMembers: false })).finally(
    proxy.stop,
  );
  await expectError(notes.delete(ROW_SELECTOR, SHORT_TIMEOUT), "UNAVAILABLE", /ECONNREFUSED/);
});

test("an old request id is renewed only if no copy may have applied", async (context) => {
  const { notes, setHandlers } = await createProxiedFixture(context);
  let time = Date.now();
  context.mock.method(Date, "now", () => time);
  for (const [code, expectedIdCount] of [
    ["UNAVAILABLE", 2],
    ["OUTCOME_UNKNOWN", 1],
  ] as const) {
    const requestIds = new Set<string>();
    const recordRequest: RequestListener = async (request, response) => {
      requestIds.add(JSON.parse(await readText(request)).request_id);
      time += 61_000;
      createRefusal(code)(request, response);
    };
    setHandlers(recordRequest, recordRequest, createRefusal("INVALID_TOKEN"));
    await assert.rejects(notes.delete(ROW_SELECTOR, LONG_TIMEOUT));
    assert.equal(requestIds.size, expectedIdCount);
  }
});

test("a timeout quotes the earlier refusal", async (context) => {
  const { notes, setHandlers } = await createProxiedFixture(context);
  setHandlers(createRefusal("OVERLOADED"), () => {});
  await expectError(
    notes.delete(ROW_SELECTOR, SHORT_TIMEOUT),
    "OUTCOME_UNKNOWN",
    /OVERLOADED: injected/,
  );
});

test("retries do not multiply an overload", async (context) => {
  const { notes, setHandlers } = await createProxiedFixture(context, 2);
  let attemptCount = 0;
  setHandlers((request, response) => {
    attemptCount++;
    createRefusal("OVERLOADED")(request, response);
  });
  await Promise.all(
    Array.from({ length: 400 }, () => expectError(notes.count({}, LONG_TIMEOUT), "OVERLOADED")),
  );
  assert.ok(attemptCount < 800, `400 requests made ${attemptCount} attempts`);
});

test("a dead connection to the only URL is not waited for", async (context) => {
  const { notes, setHandlers } = await createProxiedFixture(context);
  setHandlers(() => {}, forwardRequest);
  assert.equal((await notes.count({}, { timeoutMs: 4000 })).count, 1);
});

test("a slow upload to a live node gets no copies", async (context) => {
  const { notes, setHandlers } = await createProxiedFixture(context, 3);
  let attemptCount = 0;
  setHandlers((request, response) => {
    attemptCount++;
    setTimeout(() => forwardRequest(request, response), 2500);
  });
  await notes.upsert(
    createRows(...Array.from({ length: 5000 }, (_, index) => String(index))),
    LONG_TIMEOUT,
  );
  assert.equal(attemptCount, 1);
});

test("only one response to a hedged read is downloaded", async (context) => {
  const { notes, setHandlers } = await createProxiedFixture(context, 3);
  const { token } = await notes.count({}, LONG_TIMEOUT);
  const responses: Parameters<RequestListener>[1][] = [];
  setHandlers((_, response) => {
    if (responses.push(response) !== 2) return;
    for (const pending of responses) pending.write("{");
    setTimeout(() => {
      const open = responses.filter(({ destroyed }) => !destroyed);
      for (const pending of open) pending.end(`"count":${open.length},"token":"${token}"}`);
    }, 1000);
  });
  assert.equal((await notes.count({}, LONG_TIMEOUT)).count, 1);
});
