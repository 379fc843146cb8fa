import { Cluster } from "./cluster.js";
import { createArgumentError } from "./errors.js";
import { Executor } from "./executor.js";
import { Router } from "./routing.js";
import { Session } from "./session.js";
import type { TokenSource } from "./tokens.js";
import type { ClientOptions } from "./types.js";

const OPTION_NAMES = ["apiKey", "zone", "discoverMembers", "fetch"];

/** The routing state for one cluster. Create one for each process. It needs no closing. */
export class Client {
  readonly #router: Router;

  /** Takes the URLs of one or more nodes. Nothing is sent before the first request. */
  constructor(urls: string | readonly string[], options: ClientOptions = {}) {
    const unknownName = Object.keys(options).find((name) => !OPTION_NAMES.includes(name));
    if (unknownName !== undefined) {
      throw createArgumentError(
        `option ${unknownName} is unknown, expected one of ${OPTION_NAMES.join(", ")}`,
      );
    }
    this.#router = new Router(new Cluster([urls].flat(), options), options.zone);
  }

  /** Starts a session, or continues the one that `tokens` came from. Create one for each user. */
  createSession(tokens?: TokenSource): Session {
    const session = new Session(new Executor(this.#router));
    session.mergeTokens(tokens);
    return session;
  }

  /** Returns the ids of the members, which are known after the first request. */
  listNodeIds(): string[] {
    return this.#router.cluster.listMemberIds();
  }
}
