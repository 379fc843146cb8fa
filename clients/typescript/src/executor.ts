/** Runs the requests of one session: attaches its tokens, and records those of the responses. */

import { Call } from "./call.js";
import { Deadline } from "./deadline.js";
import { createArgumentError, deriveError, TidegateError } from "./errors.js";
import { EncodedRequest, type Route } from "./request.js";
import type { Router } from "./routing.js";
import { decodeTimestamp, MAX_TOKENS_PER_REQUEST, TokenSet } from "./tokens.js";
import type { Outcome } from "./transport.js";
import type { RequestOptions, WriteOptions } from "./types.js";
import { WriteOutcome } from "./write-outcome.js";

export const COLLECTIONS_PATH = "/v1/collections";
const DEFAULT_READ_TIMEOUT_MS = 1000;
const DEFAULT_WRITE_TIMEOUT_MS = 5000;

export class Executor {
  readonly tokens = new TokenSet();
  readonly #router: Router;
  /** The cheapest read that the key is known to allow. Its response merges the tokens it carried. */
  #mergePath = COLLECTIONS_PATH;

  constructor(router: Router) {
    this.#router = router;
  }

  /** Sends `fields`, which include the caller's options, and returns the response as a `T`. */
  async executeRequest<T>(route: Route, fields: object): Promise<T> {
    const { timeoutMs, signal, nodeId, requestId, ...bodyFields }: WriteOptions = fields;
    const write = route.kind === "write" ? new WriteOutcome(requestId) : undefined;
    if (!write && requestId !== undefined) throw createArgumentError("a read takes no requestId");
    const request = new EncodedRequest(route, bodyFields);
    const deadline = new Deadline(
      timeoutMs ?? (write ? DEFAULT_WRITE_TIMEOUT_MS : DEFAULT_READ_TIMEOUT_MS),
      signal,
    );
    let token: string | undefined;
    try {
      const tokens = await this.#reduceTokens(MAX_TOKENS_PER_REQUEST, deadline);
      const outcome = await new Call(this.#router, request, {
        tokens,
        deadline,
        nodeId,
        write,
      }).runAttempts();
      checkWatermark(outcome, tokens);
      token = getToken(outcome);
      if (token) {
        this.tokens.recordResponse(tokens, token);
        this.#mergePath = /^\/v1\/collections\/[^/]+/.exec(route.path)?.[0] ?? this.#mergePath;
      }
      if (outcome.error) throw outcome.error;
      return outcome.body as T;
    } catch (error) {
      throw write ? convertWriteError(error, write, Boolean(token)) : convertReadError(error);
    }
  }

  async getMergedToken({ timeoutMs, signal }: RequestOptions): Promise<string> {
    const [token = ""] = await this.#reduceTokens(
      1,
      new Deadline(timeoutMs ?? DEFAULT_READ_TIMEOUT_MS, signal),
    );
    return token;
  }

  #reduceTokens(limit: number, callerDeadline: Deadline): Promise<string[]> {
    return this.tokens.reduceTokens(limit, callerDeadline, async (tokens, deadline) => {
      const request = new EncodedRequest(
        { kind: "read", method: "GET", path: this.#mergePath },
        {},
      );
      const outcome = await new Call(this.#router, request, { tokens, deadline }).runAttempts();
      checkWatermark(outcome, tokens);
      const token = getToken(outcome);
      if (token) return token;
      throw convertReadError(
        outcome.error ??
          new TidegateError("UNAVAILABLE", `the response to GET ${this.#mergePath} has no token`),
      );
    });
  }
}

/** Throws `UNAVAILABLE` if `outcome` is the result of a read from before one of `tokens`. */
function checkWatermark(outcome: Outcome, tokens: readonly string[]): void {
  if (outcome.error || typeof outcome.body.watermark !== "string") return;
  const { watermark, servedBy } = outcome.body;
  for (const timestamp of tokens.map(decodeTimestamp)) {
    if (BigInt(watermark) >= timestamp) continue;
    const message = `node ${servedBy} answered at watermark ${watermark}, before the token's timestamp ${timestamp}`;
    throw new TidegateError("UNAVAILABLE", message);
  }
}

function getToken(outcome: Outcome): string | undefined {
  return outcome.error ? outcome.token : (outcome.body.token as string | undefined);
}

function convertReadError(error: unknown): unknown {
  if (!(error instanceof TidegateError)) return error;
  return deriveError(error, error.code === "OUTCOME_UNKNOWN" ? "UNAVAILABLE" : error.code);
}

function convertWriteError(error: unknown, write: WriteOutcome, isLogged: boolean): unknown {
  if (error instanceof TidegateError) {
    // Only the merge of tokens before a write can be `NOT_READY`.
    return write.convertError(
      error.code === "NOT_READY" ? deriveError(error, "UNAVAILABLE") : error,
      isLogged,
    );
  }
  if (!write.hasOpenCopy()) return error;
  const message = "the write was aborted after it had been sent, and may still apply";
  return write.convertError(new TidegateError("OUTCOME_UNKNOWN", message, { cause: error }), false);
}
