/** Request ids, and the rule that no error says "not applied" once a copy may have applied. */

import { deriveError, isRetryable, type TidegateError } from "./errors.js";

/** The `rand_a` field of the ids that this client and the Python client choose for a write. */
const GENERATED_ID_MARKER = "d6a";
/** About half of the age at which the cluster refuses an id. */
const RENEWAL_AGE_MS = 60_000;
const MAX_UNCERTAIN_IDS = 100_000;

/** The latest ids of callers for which this process has reported `OUTCOME_UNKNOWN`. */
const uncertainIds = new Set<string>();

/** Returns a UUIDv7, for a caller that stores a write's `requestId` before it sends the write. */
export function createRequestId(): string {
  return createUuid7("000");
}

function createUuid7(marker: string): string {
  const time = Date.now().toString(16).padStart(12, "0");
  const [randomBits = 0n] = crypto.getRandomValues(new BigUint64Array(1));
  const tail = ((2n << 62n) | (randomBits >> 2n)).toString(16);
  return `${time.slice(0, 8)}-${time.slice(8)}-7${marker}-${tail.slice(0, 4)}-${tail.slice(4)}`;
}

/** Browsers silently resend a request whose reused connection closes. Node does not. */
function canRuntimeResend(): boolean {
  return typeof navigator !== "undefined" && !navigator.userAgent?.startsWith("Node.js");
}

/** Tracks the copies of one write. */
export class WriteOutcome {
  readonly #isCallerId: boolean;
  #requestId: string;
  #createdAt = Date.now();
  /** The copies that are in flight, or that ended without a refusal. */
  #openCopyCount = 0;

  constructor(requestId: string | undefined) {
    this.#isCallerId = Boolean(requestId);
    this.#requestId = requestId || createUuid7(GENERATED_ID_MARKER);
  }

  hasOpenCopy(): boolean {
    return this.#openCopyCount > 0;
  }

  /** Records that a copy is being sent, and returns its id. */
  openCopy(): string {
    if (!this.#isCallerId && !this.hasOpenCopy() && Date.now() - this.#createdAt > RENEWAL_AGE_MS) {
      this.#requestId = createUuid7(GENERATED_ID_MARKER);
      this.#createdAt = Date.now();
    }
    this.#openCopyCount++;
    return this.#requestId;
  }

  recordCopyError(error: TidegateError): void {
    const mayHaveApplied =
      error.code === "OUTCOME_UNKNOWN" || (isRetryable(error) && canRuntimeResend());
    if (!mayHaveApplied) this.#openCopyCount--;
  }

  /** Returns the error to report. `isLogged` means that the log gave it, so it holds for all copies. */
  convertError(error: TidegateError, isLogged: boolean): TidegateError {
    const isOpen = !isLogged && (this.hasOpenCopy() || this.#mayHideEarlierCall(error));
    const reported =
      isOpen && error.code !== "OUTCOME_UNKNOWN"
        ? deriveError(
            error,
            "OUTCOME_UNKNOWN",
            `an earlier copy of the write may have applied; the last copy got ${error.code}: ${error.message}`,
          )
        : deriveError(error);
    reported.requestId = this.#requestId;
    if (reported.code === "OUTCOME_UNKNOWN" && this.#isCallerId) {
      uncertainIds.add(this.#requestId);
      const [oldestId = ""] = uncertainIds;
      if (uncertainIds.size > MAX_UNCERTAIN_IDS) uncertainIds.delete(oldestId);
    }
    return reported;
  }

  #mayHideEarlierCall(error: TidegateError): boolean {
    if (!this.#isCallerId) return false;
    if (isRetryable(error)) return true;
    // A first call must report a refused key or token, or its caller would repeat it forever.
    const isKnownRepeat =
      String(this.#requestId).split("-")[2] === `7${GENERATED_ID_MARKER}` ||
      uncertainIds.has(this.#requestId);
    return (
      isKnownRepeat &&
      ["UNAUTHENTICATED", "PERMISSION_DENIED", "INVALID_TOKEN"].includes(error.code)
    );
  }
}
