/** Sends one HTTP request, and classifies its outcome. */

import { decodeResponse, isObject, type JsonObject } from "./decoding.js";
import { createArgumentError, ERROR_CODES, type ErrorCode, TidegateError } from "./errors.js";
import type { ClientOptions } from "./types.js";

export type Method = "GET" | "POST" | "PUT" | "PATCH" | "DELETE";

export interface HttpRequest {
  method: Method;
  /** Includes the query string. */
  path: string;
  body?: string;
  /** A node of any other cluster refuses the request. */
  clusterId?: string | undefined;
  /** Any other node refuses the request. */
  nodeId?: string | undefined;
  signal: AbortSignal;
  /** Called when the headers of a successful response have arrived. */
  onDownloadStart?: () => void;
}

export interface Failure {
  error: TidegateError;
  /** Present if the error depends on stored data. */
  token?: string | undefined;
  /** Whether the request got no HTTP response, or only a part of one. */
  isDisconnected?: boolean;
}

export type Outcome = { error?: undefined; body: JsonObject } | Failure;

/** The refusals of a proxy that imply that it did not pass the request on. */
const PROXY_ERROR_CODES: Record<number, ErrorCode> = {
  401: "UNAUTHENTICATED",
  403: "PERMISSION_DENIED",
  413: "INVALID_ARGUMENT",
  429: "OVERLOADED",
};

/** `INVALID_ARGUMENT` for a valid request whose upload has failed. */
const UPLOAD_FAILURE = /^request body (is incomplete|did not arrive)/;

export class Transport {
  readonly #fetch: ClientOptions["fetch"];
  readonly #headers: Record<string, string> = { "content-type": "application/json" };

  constructor(options: ClientOptions) {
    const { process } = globalThis as { process?: { env?: Record<string, string | undefined> } };
    const apiKey = (options.apiKey ?? process?.env?.TIDEGATE_API_KEY)?.trim();
    if (apiKey) {
      if (/[^ -~]/.test(apiKey)) throw createArgumentError("apiKey must be printable ASCII");
      this.#headers.authorization = `Bearer ${apiKey}`;
    }
    this.#fetch = options.fetch;
  }

  /** Never rejects. The error is `OUTCOME_UNKNOWN` unless the request certainly had no effect. */
  async sendRequest(url: string, request: HttpRequest): Promise<Outcome> {
    const { method, path, body, clusterId, nodeId, signal } = request;
    const headers = { ...this.#headers };
    if (clusterId) headers["tidegate-cluster-id"] = clusterId;
    if (nodeId) headers["tidegate-node-id"] = nodeId;
    try {
      const response = await (this.#fetch ?? fetch)(url + path, {
        method,
        headers,
        body,
        signal,
        redirect: "manual",
      });
      if (response.ok) request.onDownloadStart?.();
      return parseResponse(url, response.status, await response.text());
    } catch (cause) {
      const reason = (isObject(cause) && cause.cause) || cause;
      const code = isConnectError(reason) ? "UNAVAILABLE" : "OUTCOME_UNKNOWN";
      const error = new TidegateError(code, `request to ${url} failed: ${reason}`, { cause });
      return { error, isDisconnected: true };
    }
  }
}

/** Only Node reports the phase in which a request failed. */
function isConnectError(error: unknown): boolean {
  if (!isObject(error)) return false;
  if (Array.isArray(error.errors))
    return error.errors.length > 0 && error.errors.every(isConnectError);
  return (
    error.syscall === "connect" ||
    error.syscall === "getaddrinfo" ||
    error.code === "UND_ERR_CONNECT_TIMEOUT"
  );
}

function parseResponse(url: string, status: number, text: string): Outcome {
  let body: unknown;
  try {
    body = decodeResponse(text);
  } catch {
    body = undefined;
  }
  if (isObject(body)) {
    if (status === 200 && ("token" in body || "nodeId" in body)) return { body };
    const detail = isObject(body.error) ? body.error : {};
    const code = ERROR_CODES.find((known) => known === detail.code);
    if (code) return parseError(code, detail);
  }
  const message = `${url} returned HTTP status ${status} with the body ${JSON.stringify(text.slice(0, 200))}`;
  return { error: new TidegateError(PROXY_ERROR_CODES[status] ?? "OUTCOME_UNKNOWN", message) };
}

function parseError(code: ErrorCode, detail: JsonObject): Failure {
  const message = String(detail.message);
  const isUploadFailure = code === "INVALID_ARGUMENT" && UPLOAD_FAILURE.test(message);
  const error = new TidegateError(isUploadFailure ? "UNAVAILABLE" : code, message);
  error.watermark = detail.watermark as string | undefined;
  error.retryAfterMs = detail.retryAfterMs as number | undefined;
  return { error, token: detail.token as string | undefined };
}
