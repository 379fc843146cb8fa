import { Collection } from "./collection.js";
import { encodeName } from "./encoding.js";
import { createArgumentError } from "./errors.js";
import { COLLECTIONS_PATH, type Executor } from "./executor.js";
import type { TokenSource } from "./tokens.js";
import type { Method } from "./transport.js";
import type {
  Attributes,
  CollectionDescription,
  CollectionSettings,
  IndexKind,
  KeySettings,
  ReadOptions,
  ReadResult,
  RequestOptions,
  WriteOptions,
  WriteResult,
} from "./types.js";

const KEYS_PATH = "/v1/keys";

/** Each read covers every request that the session completed before it began. Requests may overlap. */
export class Session {
  readonly #executor: Executor;

  /** @internal */
  constructor(executor: Executor) {
    this.#executor = executor;
  }

  /** Returns tokens that together cover the session: at most one for each overlapping request. */
  listTokens(): string[] {
    return this.#executor.tokens.listTokens();
  }

  /** Returns one token that covers the session, or "" for a new one. A node merges several. */
  async getToken(options: Omit<RequestOptions, "nodeId"> = {}): Promise<string> {
    return this.#executor.getMergedToken(options);
  }

  /** Makes later requests cover `tokens` too. */
  mergeTokens(tokens: TokenSource): void {
    this.#executor.tokens.addTokens(tokens);
  }

  /** Returns a handle for rows with attributes of type `A`. It sends nothing and does not check `A`. */
  openCollection<A extends object = Attributes>(name: string): Collection<A> {
    return new Collection(this.#executor, getCollectionPath(name));
  }

  /** Succeeds also if the collection exists with the same settings. */
  async createCollection(
    name: string,
    settings: CollectionSettings,
    options?: WriteOptions,
  ): Promise<WriteResult> {
    return this.#executeWrite("PUT", getCollectionPath(name), { ...settings, ...options });
  }

  /** Replaces the attributes that the text index covers. An empty list drops the index. */
  async updateCollection(
    name: string,
    settings: { textAttributes: readonly string[] },
    options?: WriteOptions,
  ): Promise<WriteResult> {
    return this.#executeWrite("PATCH", getCollectionPath(name), { ...settings, ...options });
  }

  async deleteCollection(name: string, options?: WriteOptions): Promise<WriteResult> {
    return this.#executeWrite("DELETE", getCollectionPath(name), { ...options });
  }

  /** Makes `name` another name of `collection`. An existing alias moves atomically. */
  async setAlias(name: string, collection: string, options?: WriteOptions): Promise<WriteResult> {
    return this.#executeWrite("PUT", getAliasPath(name), { collection, ...options });
  }

  async deleteAlias(name: string, options?: WriteOptions): Promise<WriteResult> {
    return this.#executeWrite("DELETE", getAliasPath(name), { ...options });
  }

  async getCollection(
    name: string,
    options?: ReadOptions,
  ): Promise<ReadResult & CollectionDescription> {
    return this.#executeRead(getCollectionPath(name), options);
  }

  async listCollections(
    options?: ReadOptions,
  ): Promise<ReadResult & { collections: CollectionDescription[] }> {
    return this.#executeRead(COLLECTIONS_PATH, options);
  }

  /** Starts a rebuild of the vector index, optionally as another kind. It needs the admin key. */
  async rebuildIndex(
    name: string,
    options?: WriteOptions & { index?: IndexKind | undefined },
  ): Promise<WriteResult> {
    return this.#executeWrite("POST", `${getCollectionPath(name)}/rebuild`, { ...options });
  }

  /** Creates an API key, and revokes an earlier one with that name. It needs an admin key. */
  async createKey(
    name: string,
    settings: KeySettings,
    options?: WriteOptions,
  ): Promise<WriteResult & { key: string }> {
    for (const [field, value] of Object.entries({ ...settings, ...settings.limits })) {
      if (value === undefined) throw createArgumentError(`${field} must not be undefined`);
    }
    return this.#executeWrite("PUT", `${KEYS_PATH}/${encodeName(name)}`, {
      ...settings,
      ...options,
    });
  }

  /** Revokes an API key. It fails on every node within 5 seconds. */
  async deleteKey(name: string, options?: WriteOptions): Promise<WriteResult> {
    return this.#executeWrite("DELETE", `${KEYS_PATH}/${encodeName(name)}`, { ...options });
  }

  async listKeys(
    options?: ReadOptions,
  ): Promise<ReadResult & { keys: (KeySettings & { name: string })[] }> {
    return this.#executeRead(KEYS_PATH, options);
  }

  #executeRead<T>(path: string, options: ReadOptions = {}): Promise<T> {
    return this.#executor.executeRequest({ kind: "read", method: "GET", path }, options);
  }

  #executeWrite<T = WriteResult>(method: Method, path: string, fields: object): Promise<T> {
    return this.#executor.executeRequest({ kind: "write", method, path }, fields);
  }
}

function getCollectionPath(name: string): string {
  return `${COLLECTIONS_PATH}/${encodeName(name)}`;
}

function getAliasPath(name: string): string {
  return `/v1/aliases/${encodeName(name)}`;
}
