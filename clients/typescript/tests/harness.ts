/** Runs real clusters and proxies for the tests. TIDEGATE_BINARY names the server binary. */

import assert from "node:assert/strict";
import { type ChildProcess, spawn } from "node:child_process";
import { randomInt, randomUUID } from "node:crypto";
import { once } from "node:events";
import { existsSync, mkdtempSync, readdirSync, readFileSync, rmSync } from "node:fs";
import http from "node:http";
import net from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import {
  type Attributes,
  Client,
  type Collection,
  type ErrorCode,
  type Session,
  TidegateError,
} from "tidegate";

/** For requests that must succeed on a busy machine too. */
export const LONG_TIMEOUT = { timeoutMs: 60_000 };
const MAX_NODE_COUNT = 9;

export interface TestNode {
  id: string;
  url: string;
  pid: number;
  command: string[];
}

export interface ClusterOptions {
  replicaCount?: number;
  basePort?: number;
  flags?: string[];
  environment?: Record<string, string>;
}

export function getEnvironmentVariable(name: string): string {
  return process.env[name] ?? assert.fail(`the environment variable ${name} is not set`);
}

export class TestCluster {
  nodes: TestNode[] = [];
  urls: string[] = [];
  basePort = 0;
  readonly #directory = mkdtempSync(join(tmpdir(), "tidegate-typescript-"));
  readonly #processes: ChildProcess[] = [];

  static async start(options: ClusterOptions = {}): Promise<TestCluster> {
    const cluster = new TestCluster();
    cluster.basePort = options.basePort ?? (await findFreeBasePort());
    const supervisor = cluster.#spawnProcess(
      getEnvironmentVariable("TIDEGATE_BINARY"),
      [
        "cluster",
        "up",
        `--replicas=${options.replicaCount ?? 3}`,
        `--data-dir=${cluster.#directory}`,
        `--base-port=${cluster.basePort}`,
        "--threads=2",
        "--enable-fault-injection",
        ...(options.flags ?? []),
      ],
      options.environment,
    );
    const clusterFile = join(cluster.#directory, "cluster.json");
    await waitUntil(() => existsSync(clusterFile) || supervisor.exitCode !== null);
    cluster.nodes = JSON.parse(readFileSync(clusterFile, "utf8")).nodes;
    cluster.urls = cluster.nodes.map(({ url }) => url);
    return cluster;
  }

  /** Fails if a node has panicked. Only the nodes of `cluster up` have log files. */
  async stop(): Promise<void> {
    for (const child of this.#processes) {
      if (child.kill()) await once(child, "exit");
    }
    const logs = readdirSync(this.#directory)
      .filter((name) => name.endsWith(".log"))
      .map((name) => readFileSync(join(this.#directory, name), "utf8"));
    rmSync(this.#directory, { recursive: true, force: true });
    for (const log of logs) assert.doesNotMatch(log, /panicked at/);
    for (const child of this.#processes) assert.notEqual(child.signalCode, "SIGABRT");
  }

  async findLeader(): Promise<TestNode> {
    await this.waitForAllNodes();
    const { leader_id } = await fetchStatus(this.urls[0]);
    return this.nodes.find(({ id }) => id === leader_id) ?? this.findLeader();
  }

  async waitForAllNodes(): Promise<void> {
    for (const url of this.urls) {
      await waitUntil(async () => {
        const status = await fetchStatus(url).catch(() => undefined);
        return Boolean(status?.is_ready && (status.is_voter || status.role === "index"));
      });
    }
  }

  async killNode(node: TestNode): Promise<void> {
    process.kill(node.pid, "SIGKILL");
    await waitUntil(() => !existsSync(`/proc/${node.pid}`));
  }

  async restartNode(node: TestNode): Promise<void> {
    const [binary] = node.command;
    node.pid =
      this.#spawnProcess(binary, node.command.slice(1)).pid ?? assert.fail(`cannot run ${binary}`);
    await this.waitForAllNodes();
  }

  #spawnProcess(binary: string, flags: string[], environment = {}): ChildProcess {
    const env = { ...process.env, TIDEGATE_LOG: "off", ...environment };
    const child = spawn(binary, flags, { env, stdio: ["ignore", "ignore", "inherit"] });
    this.#processes.push(child);
    return child;
  }
}

async function fetchStatus(url: string): Promise<Record<string, unknown>> {
  return (await (await fetch(`${url}/v1/status`)).json()) as Record<string, unknown>;
}

function hasRunningThread(pid: number): boolean {
  return readdirSync(`/proc/${pid}/task`).some((thread) => {
    try {
      return !readFileSync(`/proc/${pid}/task/${thread}/status`, "utf8").includes("State:\tT");
    } catch {
      return false; // The thread has exited since it was listed.
    }
  });
}

export async function runWhilePaused(nodes: TestNode[], run: () => Promise<void>): Promise<void> {
  for (const { pid } of nodes) process.kill(pid, "SIGSTOP");
  try {
    // SIGSTOP takes effect asynchronously.
    await waitUntil(() => !nodes.some(({ pid }) => hasRunningThread(pid)));
    await run();
  } finally {
    for (const { pid } of nodes) process.kill(pid, "SIGCONT");
  }
}

export async function setFaults(node: TestNode, faults: object): Promise<void> {
  const response = await fetch(`${node.url}/v1/faults`, {
    method: "PUT",
    body: JSON.stringify(faults),
  });
  assert.ok(response.ok, await response.text());
}

export async function waitUntil(condition: () => boolean | Promise<boolean>): Promise<void> {
  const deadline = performance.now() + 120_000;
  while (!(await condition())) {
    assert.ok(performance.now() < deadline, `timed out waiting for ${condition}`);
    await sleep(20);
  }
}

/** Returns the first of consecutive free ports below the ephemeral range. */
async function findFreeBasePort(): Promise<number> {
  const basePort = randomInt(27_000, 28_000 - MAX_NODE_COUNT);
  for (let port = basePort; port < basePort + MAX_NODE_COUNT; port++) {
    const server = net.createServer().listen(port, "127.0.0.1");
    try {
      await once(server, "listening");
    } catch {
      return findFreeBasePort();
    }
    await once(server.close(), "close");
  }
  return basePort;
}

export interface TestServer {
  url: string;
  stop: () => void;
}

export async function startServer(listener: http.RequestListener): Promise<TestServer> {
  const server = http.createServer(listener).listen(0, "127.0.0.1");
  await once(server, "listening");
  const url = `http://127.0.0.1:${(server.address() as net.AddressInfo).port}`;
  return { url, stop: () => server.close().closeAllConnections() };
}

/** Relays a request to `url`. With `dropsResponse`, the connection closes once the node answers. */
export function relayRequest(
  url: string,
  request: http.IncomingMessage,
  response: http.ServerResponse,
  dropsResponse = false,
): void {
  const { method, headers } = request;
  const upstream = http.request(url + request.url, { method, headers }, (reply) => {
    if (dropsResponse) reply.resume().on("end", () => response.destroy());
    else reply.pipe(response.writeHead(reply.statusCode ?? 502, reply.headers));
  });
  request.pipe(upstream).on("error", () => response.destroy());
}

export interface Fixture<A extends object> {
  client: Client;
  session: Session;
  name: string;
  notes: Collection<A>;
}

/** Creates an empty collection under `l2`, in a new session. */
export async function createFixture<A extends object = Attributes>(
  target: Client | TestCluster,
  dimension = 2,
): Promise<Fixture<A>> {
  const client = target instanceof Client ? target : new Client(target.urls);
  const session = client.createSession();
  const name = `notes-${randomUUID()}`;
  await session.createCollection(name, { dimension, metric: "l2" }, LONG_TIMEOUT);
  return { client, session, name, notes: session.openCollection<A>(name) };
}

export function createRows(...ids: string[]): { id: string; vector: number[] }[] {
  return ids.map((id, index) => ({ id, vector: [index, 0] }));
}

export function listIds(rows: readonly { id: string }[]): string[] {
  return rows.map(({ id }) => id);
}

export async function expectError(
  request: Promise<unknown>,
  code: ErrorCode,
  pattern = /./,
): Promise<TidegateError> {
  const error = await request.then(
    () => assert.fail(`expected ${code}, got a result`),
    (reason: unknown) => reason,
  );
  assert.ok(error instanceof TidegateError, String(error));
  assert.equal(error.code, code, `expected ${code}, got ${error.code}: ${error.message}`);
  assert.match(error.message, pattern);
  return error;
}
