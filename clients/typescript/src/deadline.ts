/** The time limit and the cancellation of one request. */

import { createArgumentError } from "./errors.js";

const MAX_TIMEOUT_MS = 600_000;

const waitersBySignal = new WeakMap<AbortSignal, Set<() => void>>();

/** Requests that share a signal share one listener, because Node warns about more than ten. */
function getWaiters(signal: AbortSignal): Set<() => void> {
  const known = waitersBySignal.get(signal);
  if (known) return known;
  const waiters = new Set<() => void>();
  waitersBySignal.set(signal, waiters);
  signal.addEventListener("abort", () => {
    for (const wake of waiters) wake();
  });
  return waiters;
}

export class Deadline {
  readonly #endTime: number;

  constructor(
    readonly timeoutMs: number,
    readonly signal?: AbortSignal | undefined,
  ) {
    if (!Number.isInteger(timeoutMs) || timeoutMs < 0 || timeoutMs > MAX_TIMEOUT_MS) {
      throw createArgumentError(
        `timeoutMs must be an integer from 0 to ${MAX_TIMEOUT_MS}, got ${timeoutMs}`,
      );
    }
    this.#endTime = performance.now() + timeoutMs;
  }

  /** The result is negative after the deadline. */
  getRemainingMs(now = performance.now()): number {
    return this.#endTime - now;
  }

  /**
   * Waits until `subscribe` calls its argument, for at most `delayMs`.
   * Rejects with the signal's reason if the request is aborted.
   */
  async waitForEvent(delayMs: number, subscribe: (wake: () => void) => void): Promise<void> {
    this.signal?.throwIfAborted();
    const waiters = this.signal && getWaiters(this.signal);
    await new Promise<void>((resolve) => {
      const wake = (): void => {
        clearTimeout(timer);
        waiters?.delete(wake);
        resolve();
      };
      const timer = setTimeout(wake, Math.max(Math.ceil(delayMs), 0));
      waiters?.add(wake);
      subscribe(wake);
    });
    this.signal?.throwIfAborted();
  }
}
