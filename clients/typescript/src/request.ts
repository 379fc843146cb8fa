/** A request whose fields are encoded once, for all of its attempts. */

import { encodeFields } from "./encoding.js";
import { createArgumentError } from "./errors.js";
import type { RequestKind } from "./routing.js";
import type { HttpRequest, Method } from "./transport.js";

/** The node's limit, less the longest options that any attempt can add. */
const MAX_BODY_BYTES = 32 * 2 ** 20 - 5000;
const LARGE_BODY_LENGTH = 64 * 2 ** 10;

export interface Route {
  kind: RequestKind;
  method: Method;
  path: string;
}

export class EncodedRequest {
  readonly kind: RequestKind;
  readonly isLarge: boolean;
  readonly failsOnLag: boolean;
  readonly #route: Route;
  readonly #json: string;

  constructor(route: Route, fields: object) {
    this.#route = route;
    this.#json = encodeFields(fields);
    this.kind = route.kind;
    this.isLarge = this.#json.length > LARGE_BODY_LENGTH;
    this.failsOnLag = "onLag" in fields && fields.onLag === "fail";
    // A node closes the connection during an oversized upload, which would hide its refusal.
    if (3 * this.#json.length > MAX_BODY_BYTES) {
      const byteCount = new TextEncoder().encode(this.#json).length;
      if (byteCount > MAX_BODY_BYTES) {
        throw createArgumentError(`request has ${byteCount} bytes, the limit is ${MAX_BODY_BYTES}`);
      }
    }
  }

  /** Returns the HTTP message of one attempt. */
  createMessage(
    tokens: readonly string[],
    timeoutMs: number,
    requestId: string | undefined,
  ): Pick<HttpRequest, "method" | "path" | "body"> {
    const { method, path } = this.#route;
    const options = {
      token: tokens.length > 1 ? tokens : tokens[0],
      timeout_ms: timeoutMs,
      request_id: requestId,
    };
    if (method === "GET" || method === "DELETE") {
      const parameters = Object.entries({ ...JSON.parse(this.#json), ...options }).flatMap(
        ([name, values]) => [values ?? []].flat().map((value) => [name, String(value)]),
      );
      return { method, path: `${path}?${new URLSearchParams(parameters)}` };
    }
    const head = JSON.stringify(options);
    return {
      method,
      path,
      body: this.#json === "{}" ? head : `${head.slice(0, -1)},${this.#json.slice(1)}`,
    };
  }
}
