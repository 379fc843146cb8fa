/** The errors of the public API. */

import type { Timestamp } from "./types.js";

export const ERROR_CODES = [
  "INVALID_ARGUMENT",
  "INVALID_TOKEN",
  "REQUEST_EXPIRED",
  "UNAUTHENTICATED",
  "PERMISSION_DENIED",
  "NOT_FOUND",
  "ALREADY_EXISTS",
  "FAILED_PRECONDITION",
  "OVERLOADED",
  "NOT_READY",
  "UNAVAILABLE",
  "OUTCOME_UNKNOWN",
] as const;

/** The error codes of the HTTP API. */
export type ErrorCode = (typeof ERROR_CODES)[number];

/**
 * A request failed. After a write, `OUTCOME_UNKNOWN` and `REQUEST_EXPIRED` leave open whether it
 * applied. Any other code means that it did not.
 */
export class TidegateError extends Error {
  override readonly name = "TidegateError";
  readonly code: ErrorCode;
  /** The node's watermark for `NOT_READY`, or that of an answer such as `NOT_FOUND`. */
  watermark: Timestamp | undefined;
  /** The suggested delay before a retry. */
  retryAfterMs: number | undefined;
  /** The id of a failed write. A repeat with this `requestId` applies at most once. */
  requestId: string | undefined;

  constructor(code: ErrorCode, message: string, options?: { cause?: unknown }) {
    super(message, options);
    this.code = code;
  }
}

export function createArgumentError(message: string): TidegateError {
  return new TidegateError("INVALID_ARGUMENT", message);
}

/** Returns a new error with the details of `error`, which several requests may share. */
export function deriveError(
  error: TidegateError,
  code = error.code,
  message = error.message,
): TidegateError {
  const derived = new TidegateError(code, message, error.cause ? { cause: error.cause } : {});
  derived.watermark = error.watermark;
  derived.retryAfterMs = error.retryAfterMs;
  return derived;
}

export function isRetryable({ code }: TidegateError): boolean {
  return ["OVERLOADED", "NOT_READY", "UNAVAILABLE", "OUTCOME_UNKNOWN"].includes(code);
}
