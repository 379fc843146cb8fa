/** What a client knows of the node at one URL. */

import { deriveError, TidegateError } from "./errors.js";
import type { HttpRequest, Outcome, Transport } from "./transport.js";

const PROBE_TIMEOUT_MS = 5000;
const MIN_PROBE_INTERVAL_MS = 100;
const UNHEALTHY_STATUS_INTERVAL_MS = 1000;
const HEALTHY_STATUS_INTERVAL_MS = 10_000;
const REFUSAL_PENALTY_MS = 1000;
/** A node is distant if its round trip exceeds another's by this much. Zones of one region differ less. */
const MAX_EXTRA_ROUND_TRIP_MS = 20;
/** The first answers also include the time to connect. */
const MIN_ROUND_TRIP_SAMPLE_COUNT = 3;

/** The fields of `GET /v1/status` that routing uses. */
export interface NodeStatus {
  nodeId: string;
  role: "combined" | "log" | "index";
  zone: string;
  clusterId: string | null;
  leaderId: string | null;
  isReady: boolean;
  members: { nodeId: string; url: string }[];
  indexNodes: { url: string; isReady: boolean }[];
}

/**
 * Limits a background request to one at a time. It also expires by the clock, because an edge
 * runtime can drop a pending promise without settling it.
 */
class Probe {
  #endTime = Number.NEGATIVE_INFINITY;

  startIfDue(
    now: number,
    intervalMs: number,
    run: (signal: AbortSignal) => Promise<unknown>,
  ): void {
    if (now < this.#endTime + intervalMs) return;
    this.#endTime = now + PROBE_TIMEOUT_MS;
    void run(AbortSignal.timeout(PROBE_TIMEOUT_MS)).then(() => {
      this.#endTime = performance.now();
    });
  }
}

export class Endpoint {
  /** Absent until the node has answered, and after `failure`. It then gets no requests. */
  status: NodeStatus | undefined;
  failure: TidegateError | undefined;
  failedAt = 0;
  pendingCount = 0;
  /** The shortest time in which the node has answered since the last `failure`. */
  roundTripMs = Number.POSITIVE_INFINITY;
  #roundTripSampleCount = 0;
  readonly #transport: Transport;
  readonly #statusProbe = new Probe();
  readonly #livenessProbe = new Probe();
  #silentSince: number | undefined;
  #refusedAt = Number.NEGATIVE_INFINITY;
  #isStatusSuspect = false;

  constructor(
    readonly url: string,
    transport: Transport,
  ) {
    this.#transport = transport;
  }

  /** Returns the time since the oldest ping after which the node has sent nothing. */
  getSilenceMs(now: number): number {
    return now - (this.#silentSince ?? now);
  }

  /** Returns whether the node is much farther than one at `nearestRoundTripMs`. */
  isDistant(nearestRoundTripMs: number): boolean {
    return (
      this.#roundTripSampleCount >= MIN_ROUND_TRIP_SAMPLE_COUNT &&
      this.roundTripMs > nearestRoundTripMs + MAX_EXTRA_ROUND_TRIP_MS
    );
  }

  hasRecentRefusal(now: number): boolean {
    return now < this.#refusedAt + REFUSAL_PENALTY_MS;
  }

  async sendRequest(request: HttpRequest): Promise<Outcome> {
    this.pendingCount++;
    const outcome = await this.#exchangeMessages(request);
    this.pendingCount--;
    if (!outcome.error || request.signal.aborted) return outcome;
    const { code } = outcome.error;
    if (outcome.isDisconnected || code === "UNAUTHENTICATED") this.#recordFailure(outcome.error);
    if (code === "UNAVAILABLE" || code === "OUTCOME_UNKNOWN") this.#isStatusSuspect = true;
    if (code === "UNAVAILABLE" || code === "NOT_READY") this.#refusedAt = performance.now();
    return outcome;
  }

  /** Tells a paused node from a slow request. A ping does not queue behind an HTTP/1.1 transfer. */
  sendPing(now: number): void {
    this.#livenessProbe.startIfDue(now, MIN_PROBE_INTERVAL_MS, (signal) => {
      this.#silentSince ??= now;
      return this.#exchangeMessages({ method: "GET", path: "/healthz", signal });
    });
  }

  /** Requests the status if it is due. `isUrgent` means that a request has no node to go to. */
  refreshStatus(now: number, isUrgent: boolean, onResult: (endpoint: Endpoint) => void): void {
    const isHealthy =
      this.status?.isReady &&
      this.status.leaderId &&
      !this.#isStatusSuspect &&
      this.getSilenceMs(now) < UNHEALTHY_STATUS_INTERVAL_MS;
    let intervalMs = isHealthy ? HEALTHY_STATUS_INTERVAL_MS : UNHEALTHY_STATUS_INTERVAL_MS;
    if (isUrgent && !this.status) intervalMs = MIN_PROBE_INTERVAL_MS;
    this.#statusProbe.startIfDue(now, intervalMs, async (signal) => {
      const path = "/v1/status?index_limit=0";
      const outcome = await this.#exchangeMessages({ method: "GET", path, signal });
      if (outcome.error) {
        this.#recordFailure(outcome.error);
      } else if (Array.isArray(outcome.body.members) && Array.isArray(outcome.body.indexNodes)) {
        this.status = outcome.body as unknown as NodeStatus;
        this.failure = undefined;
        this.#isStatusSuspect = false;
      } else {
        this.#recordFailure(new TidegateError("UNAVAILABLE", `${this.url} is not a Tidegate node`));
      }
      onResult(this);
    });
  }

  async #exchangeMessages(request: HttpRequest): Promise<Outcome> {
    const sentAt = performance.now();
    const outcome = await this.#transport.sendRequest(this.url, request);
    if (!outcome.error) {
      this.roundTripMs = Math.min(this.roundTripMs, performance.now() - sentAt);
      this.#roundTripSampleCount++;
    }
    if (!outcome.error || !outcome.isDisconnected) this.#silentSince = undefined;
    return outcome;
  }

  #recordFailure(error: TidegateError): void {
    const isKeyRefused = error.code === "UNAUTHENTICATED" || error.code === "PERMISSION_DENIED";
    this.status = undefined;
    this.roundTripMs = Number.POSITIVE_INFINITY;
    this.#roundTripSampleCount = 0;
    this.failedAt = performance.now();
    this.failure = isKeyRefused ? error : deriveError(error, "UNAVAILABLE");
  }
}
