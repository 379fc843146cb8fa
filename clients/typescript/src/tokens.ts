/** The tokens of one session. Only nodes merge them. */

import { Deadline } from "./deadline.js";
import { isRetryable, TidegateError } from "./errors.js";

export const MAX_TOKENS_PER_REQUEST = 8;
const TOKEN_PATTERN = /^[\w-]{1,512}$/;

/** One token or any number of them. Empty strings, `null` and `undefined` are skipped. */
export type TokenSource = string | null | undefined | Iterable<string | null | undefined>;

/** Asks a node for one token that covers up to `MAX_TOKENS_PER_REQUEST` others. */
export type MergeFunction = (tokens: string[], deadline: Deadline) => Promise<string>;

/** Returns the timestamp that a read with `token` must cover, or 0 for an unknown format. */
export function decodeTimestamp(token: string): bigint {
  // The format version, the cluster id, the epoch and the timestamp take 21 bytes.
  const header = /^[\w-]{28}/.exec(token)?.[0].replaceAll("-", "+").replaceAll("_", "/");
  const bytes = Uint8Array.from(atob(header ?? ""), (character) => character.charCodeAt(0));
  return bytes[0] === 1 || bytes[0] === 2 ? new DataView(bytes.buffer).getBigUint64(13, true) : 0n;
}

/** The reduction of all tokens that a session had at one time. Concurrent requests share it. */
interface Merge {
  /** The value of `TokenSet.#version` at its start. */
  version: number;
  deadline: Deadline;
  completion: Promise<void>;
  result?: string[] | TidegateError;
}

/** Together, the tokens cover every response that the session has received. */
export class TokenSet {
  readonly #tokens = new Set<string>();
  /** Increases whenever the set may cover more than before. */
  #version = 0;
  #merge: Merge | undefined;

  listTokens(): string[] {
    return [...this.#tokens];
  }

  addTokens(source: TokenSource): void {
    const tokens = typeof source === "string" ? [source] : [...(source ?? [])];
    const invalidToken = tokens.find(
      (token) => token && (typeof token !== "string" || !TOKEN_PATTERN.test(token)),
    );
    if (invalidToken) {
      throw new TidegateError(
        "INVALID_TOKEN",
        `token ${JSON.stringify(String(invalidToken).slice(0, 60))} is corrupt`,
      );
    }
    for (const token of tokens) {
      if (token) this.recordResponse([], token);
    }
  }

  /** Replaces the tokens that a request carried by that of its response, which covers them. */
  recordResponse(sentTokens: readonly string[], token: string): void {
    this.#replaceTokens(sentTokens, token);
    this.#version++;
  }

  /** Returns at most `limit` tokens that cover the set as it is at the time of the call. */
  async reduceTokens(
    limit: number,
    deadline: Deadline,
    mergeTokens: MergeFunction,
  ): Promise<string[]> {
    const requiredVersion = this.#version;
    while (this.#tokens.size > limit) {
      deadline.signal?.throwIfAborted();
      if (!this.#merge || this.#merge.result || this.#merge.deadline.getRemainingMs() <= 0) {
        this.#merge = this.#startMerge(new Deadline(deadline.timeoutMs), mergeTokens);
      }
      const merge = this.#merge;
      const delayMs = Math.min(deadline.getRemainingMs(), merge.deadline.getRemainingMs());
      await deadline.waitForEvent(delayMs, (wake) => void merge.completion.then(wake));
      const { result } = merge;
      if (Array.isArray(result)) {
        if (merge.version >= requiredVersion) return result;
      } else if (result && (!isRetryable(result) || merge.deadline.getRemainingMs() > 0)) {
        throw result;
      } else if (deadline.getRemainingMs() <= 0) {
        const message = `no node merged the session's ${this.#tokens.size} tokens within timeoutMs ${deadline.timeoutMs}`;
        throw result ?? new TidegateError("UNAVAILABLE", message);
      }
    }
    return this.listTokens();
  }

  #replaceTokens(coveredTokens: readonly string[], token: string): void {
    for (const covered of coveredTokens) this.#tokens.delete(covered);
    this.#tokens.add(token);
  }

  #startMerge(deadline: Deadline, mergeTokens: MergeFunction): Merge {
    const mergeGroup = async (tokens: string[]): Promise<string> => {
      if (tokens.length === 1) return tokens[0] as string;
      let groupSize = 1;
      while (groupSize * MAX_TOKENS_PER_REQUEST < tokens.length)
        groupSize *= MAX_TOKENS_PER_REQUEST;
      const inputs = await Promise.all(
        Array.from({ length: Math.ceil(tokens.length / groupSize) }, (_, index) =>
          mergeGroup(tokens.slice(index * groupSize, (index + 1) * groupSize)),
        ),
      );
      const token = await mergeTokens(inputs, deadline);
      this.#replaceTokens(inputs, token);
      return token;
    };
    const completion = mergeGroup(this.listTokens()).then(
      (token) => {
        merge.result = [token];
      },
      (error: TidegateError) => {
        merge.result = error;
      },
    );
    const merge: Merge = { version: this.#version, deadline, completion };
    return merge;
  }
}
