/** Finds the nodes of one cluster. Requests drive every refresh, so an idle client has no timers. */

import { Endpoint, type NodeStatus } from "./endpoint.js";
import { createArgumentError, TidegateError } from "./errors.js";
import { Transport } from "./transport.js";
import type { ClientOptions } from "./types.js";

/** How long the first answer of a seed waits for those of the other seeds. */
const SEED_TIMEOUT_MS = 300;
const INDEX_NODE_COUNT = 3;

export class Cluster {
  clusterId: string | undefined;
  leaderId: string | undefined;
  /** Called whenever a status request has ended. */
  readonly listeners = new Set<() => void>();
  readonly #transport: Transport;
  readonly #seeds: Endpoint[];
  readonly #discoversMembers: boolean;
  #endpoints: Endpoint[];
  #memberIdsByUrl = new Map<string, string>();
  #indexNodeUrls: string[] = [];
  #firstAnswerTime: number | undefined;

  constructor(urls: readonly string[], options: ClientOptions) {
    if (urls.length === 0) throw createArgumentError("urls must not be empty");
    const seedUrls = urls.map((url) => {
      const normalized = normalizeUrl(url);
      if (normalized) return normalized;
      throw createArgumentError(
        `url must have the form http[s]://host[:port][/path], got ${JSON.stringify(url)}`,
      );
    });
    this.#transport = new Transport(options);
    this.#seeds = [...new Set(seedUrls)].map((url) => new Endpoint(url, this.#transport));
    this.#endpoints = this.#seeds;
    // Nodes refuse the requests of a web page from another origin.
    this.#discoversMembers = options.discoverMembers ?? !("document" in globalThis);
  }

  listMemberIds(): string[] {
    return [...this.#memberIdsByUrl.values()].sort();
  }

  /** Returns the nodes that have shown that they belong to the cluster. */
  listVerifiedEndpoints(): Endpoint[] {
    return this.#endpoints.filter(({ status }) => status && status.clusterId === this.clusterId);
  }

  /** Starts the status requests that are due. */
  refreshStatuses(now: number, isUrgent: boolean): void {
    if (this.clusterId === undefined) this.#selectFirstCluster(now);
    for (const endpoint of this.#endpoints)
      endpoint.refreshStatus(now, isUrgent, this.#handleStatus);
  }

  /** Returns a refusal of the API key, if every node has failed since `startTime`. */
  findKeyRefusal(startTime: number): TidegateError | undefined {
    if (!this.#endpoints.every(({ failure, failedAt }) => failure && failedAt >= startTime))
      return undefined;
    return this.#endpoints.find(({ failure }) => failure?.code !== "UNAVAILABLE")?.failure;
  }

  /** Explains why a request, which may be pinned to `nodeId`, found no node. */
  createRoutingError(nodeId: string | undefined): TidegateError {
    let endpoints = this.#endpoints;
    if (nodeId !== undefined && this.clusterId !== undefined) {
      endpoints = endpoints.filter(({ url }) => this.#memberIdsByUrl.get(url) === nodeId);
    }
    const reasons = endpoints.map(({ url, status, failure }) => {
      if (!status) return failure?.message ?? `no response from ${url}`;
      if (!status.clusterId) return `${url} has not joined a cluster`;
      const expected = this.clusterId ?? "that of most of its URLs";
      return `${url} belongs to cluster ${status.clusterId}, and the client uses ${expected}`;
    });
    const refusal = endpoints.find(({ failure }) => failure && failure.code !== "UNAVAILABLE");
    const message = reasons.join("; ") || `no known member has nodeId ${JSON.stringify(nodeId)}`;
    return refusal?.failure ?? new TidegateError("UNAVAILABLE", message);
  }

  readonly #handleStatus = ({ status }: Endpoint): void => {
    if (this.clusterId === undefined) this.#selectFirstCluster(performance.now());
    else if (status?.clusterId === this.clusterId) this.#updateMembers(status);
    else if (status?.clusterId && this.#isReplacedBy(status.clusterId))
      this.#bindCluster(status.clusterId);
    for (const listener of this.listeners) listener();
  };

  /** Binds to the cluster of most of the seeds that answer. A tie selects none. */
  #selectFirstCluster(now: number): void {
    const counts = new Map<string, number>();
    for (const { status } of this.#seeds) {
      if (status?.clusterId) counts.set(status.clusterId, (counts.get(status.clusterId) ?? 0) + 1);
    }
    const [first, second] = [...counts].sort((left, right) => right[1] - left[1]);
    if (!first) return;
    const [clusterId, count] = first;
    this.#firstAnswerTime ??= now;
    const isDecided =
      2 * count > this.#seeds.length ||
      this.#seeds.every(({ status, failure }) => status ?? failure) ||
      now >= this.#firstAnswerTime + SEED_TIMEOUT_MS;
    if (isDecided && count !== second?.[1]) this.#bindCluster(clusterId);
  }

  /** Silent members do not count, or a partition could send writes to another cluster. */
  #isReplacedBy(clusterId: string): boolean {
    const urls = this.#endpoints
      .filter(({ status }) => status?.clusterId === clusterId)
      .map(({ url }) => url);
    return (
      this.#seeds.some(({ url }) => urls.includes(url)) &&
      [...this.#memberIdsByUrl.keys()].every((url) => urls.includes(url))
    );
  }

  #bindCluster(clusterId: string): void {
    this.clusterId = clusterId;
    for (const { status } of this.listVerifiedEndpoints()) {
      if (status) this.#updateMembers(status);
    }
  }

  #updateMembers(status: NodeStatus): void {
    this.leaderId = status.leaderId ?? this.leaderId;
    // A node that catches up reports the members of an earlier time, so it removes none.
    if (status.isReady) {
      this.#memberIdsByUrl.clear();
      this.#selectIndexNodes(status);
    }
    for (const member of status.members) {
      const url = normalizeUrl(member.url);
      if (url) this.#memberIdsByUrl.set(url, member.nodeId);
    }
    if (!this.#discoversMembers) return;
    // Nodes behind a TLS proxy advertise plaintext URLs, which must not get the key or the rows.
    const requiresTls = this.#seeds.every(({ url }) => url.startsWith("https:"));
    const discoveredUrls = [...this.#memberIdsByUrl.keys(), ...this.#indexNodeUrls].filter(
      (url) => !requiresTls || url.startsWith("https:"),
    );
    const known = new Map(this.#endpoints.map((endpoint) => [endpoint.url, endpoint]));
    const urls = new Set([...this.#seeds.map(({ url }) => url), ...discoveredUrls]);
    this.#endpoints = [...urls].map((url) => known.get(url) ?? new Endpoint(url, this.#transport));
  }

  /** Keeps the selected index nodes that are ready, and replaces the others at random. */
  #selectIndexNodes({ indexNodes }: NodeStatus): void {
    this.#indexNodeUrls = indexNodes
      .flatMap(({ url, isReady }) => (isReady && normalizeUrl(url)) || [])
      .map((url) => ({ url, rank: this.#indexNodeUrls.includes(url) ? -1 : Math.random() }))
      .sort((left, right) => left.rank - right.rank)
      .slice(0, INDEX_NODE_COUNT)
      .map(({ url }) => url);
  }
}

function normalizeUrl(text: string): string | undefined {
  try {
    const { href, origin, pathname } = new URL(text);
    return /^https?:/.test(href) && href === origin + pathname
      ? href.replace(/\/+$/, "")
      : undefined;
  } catch {
    return undefined;
  }
}
