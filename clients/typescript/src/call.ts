/** Drives one request through retries, hedges and failover. */

import type { Deadline } from "./deadline.js";
import type { Endpoint } from "./endpoint.js";
import { isRetryable, TidegateError } from "./errors.js";
import type { EncodedRequest } from "./request.js";
import { isSuspect, type Router } from "./routing.js";
import type { Failure, Outcome } from "./transport.js";
import type { WriteOutcome } from "./write-outcome.js";

const CHECK_INTERVAL_MS = 20;
/** Lets the answer that a node sends at the deadline arrive. */
const RESPONSE_GRACE_MS = 100;
const INITIAL_BACKOFF_MS = 20;
const MAX_BACKOFF_MS = 320;
const FAILOVER_DELAY_MS = 1000;
const MAX_CONCURRENT_ATTEMPTS = 3;

export interface CallOptions {
  tokens: readonly string[];
  deadline: Deadline;
  nodeId?: string | undefined;
  /** Present for a write. */
  write?: WriteOutcome | undefined;
}

interface Attempt {
  endpoint: Endpoint;
  startedAt: number;
  controller: AbortController;
  isDownloading: boolean;
  outcome?: Outcome;
}

export class Call {
  readonly #router: Router;
  readonly #request: EncodedRequest;
  readonly #options: CallOptions;
  readonly #attempts = new Set<Attempt>();
  readonly #failures = new Map<Endpoint, { count: number; retryTime: number }>();
  readonly #startedAt = performance.now();
  #lastError: TidegateError | undefined;
  #overloadEndTime = 0;
  /** Whether the retry of an `OVERLOADED` attempt has yet to be paid for. */
  #needsRetryCredit = false;
  #clusterId: string | undefined;
  #wake: (() => void) | undefined;

  constructor(router: Router, request: EncodedRequest, options: CallOptions) {
    this.#router = router;
    this.#request = request;
    this.#options = options;
  }

  /** Returns the outcome that ends the request. Rejects only if the request is aborted. */
  async runAttempts(): Promise<Outcome> {
    const { deadline } = this.#options;
    const { listeners } = this.#router.cluster;
    const handleStatus = (): void => this.#wake?.();
    deadline.signal?.throwIfAborted();
    this.#router.recordRequest();
    listeners.add(handleStatus);
    try {
      for (;;) {
        const now = performance.now();
        const outcome = this.#collectOutcomes(now) ?? this.#advanceAttempts(now);
        if (outcome) return outcome;
        await deadline.waitForEvent(CHECK_INTERVAL_MS, (wake) => {
          this.#wake = wake;
        });
      }
    } finally {
      listeners.delete(handleStatus);
      for (const attempt of this.#attempts) attempt.controller.abort();
    }
  }

  #collectOutcomes(now: number): Outcome | undefined {
    for (const attempt of this.#attempts) {
      const { outcome } = attempt;
      if (!outcome) continue;
      this.#attempts.delete(attempt);
      if (outcome.error) this.#options.write?.recordCopyError(outcome.error);
      if (outcome.error && this.#scheduleRetry(attempt.endpoint, outcome, now)) continue;
      if (!this.#options.write) this.#router.recordReadLatency(now - attempt.startedAt);
      return outcome;
    }
    return undefined;
  }

  /** Returns false if `failure` ends the request. */
  #scheduleRetry(endpoint: Endpoint, { error, isDisconnected }: Failure, now: number): boolean {
    // A node that refuses the key may belong to another cluster.
    if (!isRetryable(error) && error.code !== "UNAUTHENTICATED") return false;
    const count = this.#countFailures(endpoint);
    const backoffMs = Math.min(INITIAL_BACKOFF_MS * 2 ** count, MAX_BACKOFF_MS);
    const delayMs = Math.max(error.retryAfterMs ?? 0, backoffMs * (1 - Math.random() / 2));
    this.#failures.set(endpoint, { count: count + 1, retryTime: now + delayMs });
    if (error.code === "OVERLOADED") {
      // Every write goes to the leader, but a read may try one other node at once.
      if (this.#options.write || this.#lastError?.code === "OVERLOADED")
        this.#overloadEndTime = now + delayMs;
      const canRetry =
        this.#options.deadline.getRemainingMs(this.#overloadEndTime) > 0 &&
        this.#router.withdrawRetryCredit(now);
      if (!canRetry && this.#attempts.size === 0) return false;
      this.#needsRetryCredit = !canRetry;
    }
    // A node's answer explains more than a later connection failure.
    if (!isDisconnected || !this.#lastError) this.#lastError = error;
    return true;
  }

  readonly #countFailures = (endpoint: Endpoint): number =>
    this.#failures.get(endpoint)?.count ?? 0;

  /** Starts an attempt if one is due. Returns a failure if the request cannot continue. */
  #advanceAttempts(now: number): Failure | undefined {
    const { cluster } = this.#router;
    const { deadline, nodeId, write } = this.#options;
    const remainingMs = deadline.getRemainingMs(now);
    const isIdle = this.#attempts.size === 0;
    if (remainingMs <= (isIdle && this.#lastError ? 0 : -RESPONSE_GRACE_MS)) {
      return { error: this.#createTimeoutError() };
    }
    if (remainingMs <= 0 && !isIdle) return undefined;

    const endpoints = cluster
      .listVerifiedEndpoints()
      .filter(({ status }) => nodeId === undefined || status?.nodeId === nodeId);
    const keyRefusal = isIdle && cluster.findKeyRefusal(this.#startedAt);
    cluster.refreshStatuses(now, endpoints.length === 0);
    if (keyRefusal) return { error: keyRefusal };
    if (write?.hasOpenCopy() && cluster.clusterId !== this.#clusterId) {
      const message = `cluster ${cluster.clusterId} replaced cluster ${this.#clusterId} during the write`;
      return { error: new TidegateError("OUTCOME_UNKNOWN", message) };
    }
    if (
      isIdle &&
      this.#request.failsOnLag &&
      this.#lastError?.code === "NOT_READY" &&
      endpoints.every(this.#countFailures)
    ) {
      return { error: this.#lastError };
    }

    let candidates = endpoints.filter(
      (endpoint) =>
        now >= Math.max(this.#failures.get(endpoint)?.retryTime ?? 0, this.#overloadEndTime),
    );
    if (!isIdle) candidates = this.#filterHedgeCandidates(candidates, now);
    const endpoint = this.#router.selectEndpoint(
      candidates,
      this.#request.kind,
      now,
      this.#countFailures,
    );
    if (endpoint && (!this.#needsRetryCredit || this.#router.withdrawRetryCredit(now)))
      this.#startAttempt(endpoint, now);
    return undefined;
  }

  /** Returns those of `candidates` that may get a copy beside the pending attempts. */
  #filterHedgeCandidates(candidates: Endpoint[], now: number): Endpoint[] {
    const { deadline, write } = this.#options;
    const attempts = [...this.#attempts];
    const elapsedMs = now - Math.max(...attempts.map(({ startedAt }) => startedAt));
    const hedgeDelayMs = this.#router.getHedgeDelayMs();
    const maxSilenceMs = Math.min(deadline.timeoutMs / 4, FAILOVER_DELAY_MS);
    if (elapsedMs < Math.min(hedgeDelayMs, maxSilenceMs / 4)) return [];

    const pending = attempts.map(({ endpoint }) => endpoint);
    const unused = candidates.filter((endpoint) => !pending.includes(endpoint));
    for (const endpoint of [...pending, ...unused]) endpoint.sendPing(now);
    const responsive = unused.filter((endpoint) => !isSuspect(endpoint, now));
    if (
      responsive.length > 0 &&
      pending.every((endpoint) => endpoint.getSilenceMs(now) > maxSilenceMs)
    ) {
      return responsive;
    }
    if (attempts.length >= MAX_CONCURRENT_ATTEMPTS) return [];
    // One link may be slow, or one connection dead. A single URL may be that of a load balancer.
    if (elapsedMs >= deadline.getRemainingMs(now)) {
      const targets = unused.length > 0 ? unused : candidates;
      return targets.length > 0 && this.#router.withdrawRetryCredit(now) ? targets : [];
    }
    // Early copies of a large transfer would compete for the client's link.
    if (this.#request.isLarge || attempts.some(({ isDownloading }) => isDownloading)) return [];
    const isDue = elapsedMs >= (write ? FAILOVER_DELAY_MS : hedgeDelayMs) * attempts.length;
    return isDue && responsive.length > 0 && this.#router.withdrawRetryCredit(now)
      ? responsive
      : [];
  }

  #startAttempt(endpoint: Endpoint, now: number): void {
    const { tokens, deadline, nodeId, write } = this.#options;
    this.#needsRetryCredit = false;
    const controller = new AbortController();
    const attempt: Attempt = { endpoint, startedAt: now, controller, isDownloading: false };
    const timeoutMs = Math.max(Math.round(deadline.getRemainingMs(now)), 1);
    this.#attempts.add(attempt);
    this.#clusterId = this.#router.cluster.clusterId;
    const response = endpoint.sendRequest({
      ...this.#request.createMessage(tokens, timeoutMs, write?.openCopy()),
      clusterId: this.#clusterId,
      nodeId,
      signal: controller.signal,
      onDownloadStart: () => this.#keepDownload(attempt),
    });
    void response.then((outcome) => {
      attempt.outcome = outcome;
      this.#wake?.();
    });
  }

  /** Cancels the attempts whose responses would share the link with that of `download`. */
  #keepDownload(download: Attempt): void {
    if (!this.#attempts.has(download)) return;
    download.isDownloading = true;
    for (const attempt of this.#attempts) {
      if (attempt.isDownloading) continue;
      attempt.controller.abort();
      this.#attempts.delete(attempt);
    }
  }

  #createTimeoutError(): TidegateError {
    const { deadline, nodeId } = this.#options;
    const lastError = this.#lastError;
    if (this.#attempts.size === 0)
      return lastError ?? this.#router.cluster.createRoutingError(nodeId);
    if (lastError?.code === "NOT_READY") return lastError;
    const urls = new Set([...this.#attempts].map(({ endpoint }) => endpoint.url));
    let message = `no response from ${[...urls].join(", ")} within timeoutMs ${deadline.timeoutMs}`;
    if (lastError) message += `; an earlier attempt got ${lastError.code}: ${lastError.message}`;
    return new TidegateError("OUTCOME_UNKNOWN", message);
  }
}
