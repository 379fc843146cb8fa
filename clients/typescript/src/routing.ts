/** Ranks nodes and limits retries. Routing affects only latency and load: nodes enforce the token. */

import type { Cluster } from "./cluster.js";
import type { Endpoint } from "./endpoint.js";

export type RequestKind = "search" | "read" | "write";

const SUSPECT_SILENCE_MS = 100;
const MIN_HEDGE_DELAY_MS = 20;
const MEDIAN_STEP = 1.05;
const CREDITS_PER_REQUEST = 0.1;
const CREDITS_PER_SECOND = 20;
const MAX_CREDITS = 100;

export class Router {
  readonly #zone: string | undefined;
  #medianLatencyMs = MIN_HEDGE_DELAY_MS;
  #credits = CREDITS_PER_SECOND;
  #refilledAt = performance.now();

  constructor(
    readonly cluster: Cluster,
    zone: string | undefined,
  ) {
    this.#zone = zone;
  }

  /** Returns the best of `candidates`. `countFailures` gives a node's failures of this request. */
  selectEndpoint(
    candidates: Endpoint[],
    kind: RequestKind,
    now: number,
    countFailures: (endpoint: Endpoint) => number,
  ): Endpoint | undefined {
    const nearestRoundTripMs = Math.min(...candidates.map(({ roundTripMs }) => roundTripMs));
    const ranked = candidates.map((endpoint) => {
      const { status } = endpoint;
      const penalties = [
        isSuspect(endpoint, now),
        countFailures(endpoint),
        !status?.isReady,
        endpoint.hasRecentRefusal(now),
        (status?.role === "index") !== (kind === "search"),
        kind === "write" ? status?.nodeId !== this.cluster.leaderId : status?.zone !== this.#zone,
        endpoint.isDistant(nearestRoundTripMs),
        endpoint.pendingCount + Math.random(),
      ];
      return { endpoint, penalties: penalties.map(Number) };
    });
    return ranked.sort((left, right) => compareLists(left.penalties, right.penalties))[0]?.endpoint;
  }

  getHedgeDelayMs(): number {
    return Math.max(MIN_HEDGE_DELAY_MS, 3 * this.#medianLatencyMs);
  }

  recordReadLatency(latencyMs: number): void {
    const factor = latencyMs > this.#medianLatencyMs ? MEDIAN_STEP : 1 / MEDIAN_STEP;
    this.#medianLatencyMs = Math.max(this.#medianLatencyMs * factor, 1);
  }

  recordRequest(): void {
    this.#credits += CREDITS_PER_REQUEST;
  }

  /** Returns whether the budget allows a hedge, or a retry after `OVERLOADED`. */
  withdrawRetryCredit(now: number): boolean {
    const refill = ((now - this.#refilledAt) / 1000) * CREDITS_PER_SECOND;
    this.#credits = Math.min(this.#credits + refill, MAX_CREDITS);
    this.#refilledAt = now;
    if (this.#credits < 1) return false;
    this.#credits--;
    return true;
  }
}

export function isSuspect(endpoint: Endpoint, now: number): boolean {
  return endpoint.getSilenceMs(now) > SUSPECT_SILENCE_MS;
}

function compareLists(left: number[], right: number[]): number {
  const index = left.findIndex((value, index) => value !== right[index]);
  return (left[index] ?? 0) - (right[index] ?? 0);
}
