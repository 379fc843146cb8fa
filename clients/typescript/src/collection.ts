import { EncodedJson, encodeFields } from "./encoding.js";
import { createArgumentError } from "./errors.js";
import type { Executor } from "./executor.js";
import type { Filter } from "./filter.js";
import type { RequestKind } from "./routing.js";
import type {
  Attributes,
  BatchSearchResult,
  CollectionDescription,
  Hit,
  Projection,
  Query,
  ReadOptions,
  ReadResult,
  RequestOptions,
  Row,
  RowSelector,
  RowWriteOptions,
  RowWriteResult,
  Scan,
  ScanResult,
  SearchResult,
  Update,
  Upsert,
  WithAttributes,
  WithOptional,
  WithSomeAttributes,
  Write,
} from "./types.js";

const MAX_BATCH_ROWS = 10_000;
const MAX_BATCH_LENGTH = 4 * 2 ** 20;
const DEFAULT_BATCH_TIMEOUT_MS = 60_000;

type AllAttributes = { includeAttributes?: true | undefined };
type NamedAttributes<K> = { includeAttributes: readonly K[] };
type FullQuery<A> = Query<A> & AllAttributes;
type FullScan<A> = Scan<A> & AllAttributes & { includeVectors?: true | undefined };
type PartialHit<A> = WithSomeAttributes<Hit<A>, A>;
type RowWithOptionalVector<A> = WithOptional<Row<A>, "vector">;
type PartialRow<A> = WithSomeAttributes<RowWithOptionalVector<A>, A>;
type GetResult<R> = ReadResult & { rows: R[] };

/** The rows of one collection, read and written through one session. */
export class Collection<A extends object = Attributes> {
  readonly #executor: Executor;
  readonly #path: string;
  readonly #tenant: string | undefined;

  /** @internal */
  constructor(executor: Executor, path: string, tenant?: string) {
    this.#executor = executor;
    this.#path = path;
    this.#tenant = tenant;
  }

  /** Returns a handle for the rows of one tenant. Its upserts need not have the `tenantAttribute`. */
  withTenant(tenant: string): Collection<A> {
    // Without a tenant, a request would cover all of them.
    if (typeof tenant !== "string" || !tenant) {
      throw createArgumentError(
        `tenant must be a string that is not empty, got ${JSON.stringify(tenant)}`,
      );
    }
    return new Collection(this.#executor, this.#path, tenant);
  }

  /** Applies any mix of upserts, updates and deletes atomically. */
  async write(write: Write<A>, options?: RowWriteOptions): Promise<RowWriteResult> {
    return this.#postRequest("write", "write", { ...write, ...options });
  }

  /** Inserts or replaces up to 10,000 rows atomically. */
  async upsert(upserts: readonly Upsert<A>[], options?: RowWriteOptions): Promise<RowWriteResult> {
    return this.write({ upserts: requireArray("upserts", upserts) }, options);
  }

  /** Merges attributes into live rows, and keeps their vectors. */
  async update(updates: readonly Update<A>[], options?: RowWriteOptions): Promise<RowWriteResult> {
    return this.write({ updates: requireArray("updates", updates) }, options);
  }

  /** Deletes rows by id or by filter. Given both, it deletes only those `ids` that match. */
  async delete(selector: RowSelector<A>, options?: RowWriteOptions): Promise<RowWriteResult> {
    // To ignore a misspelled or undefined property would delete more rows.
    const names = Object.keys(selector).sort().join();
    const { ids, filter } = selector as { ids?: readonly string[]; filter?: Filter<A> };
    if (names === "ids" && ids) return this.write({ deletes: ids }, options);
    if (names === "filter" && filter) return this.write({ deleteFilter: filter }, options);
    if (names === "filter,ids" && ids && filter)
      return this.write({ deleteIf: { ids, filter } }, options);
    throw createArgumentError(
      `selector must have ids, filter or both, and neither may be null or undefined; got the properties [${names}]`,
    );
  }

  /**
   * Upserts any number of rows, in order. Each batch is a separate write with its own `timeoutMs`
   * (default 60,000), so a failed load may have saved a prefix of the rows.
   */
  async bulkLoad(
    rows: Iterable<Upsert<A>> | AsyncIterable<Upsert<A>>,
    options: RequestOptions = {},
  ): Promise<{ rowCount: number }> {
    const { timeoutMs = DEFAULT_BATCH_TIMEOUT_MS, signal, nodeId, ...unknownOptions } = options;
    const [unknownName] = Object.keys(unknownOptions);
    if (unknownName) throw createArgumentError(`bulkLoad takes no option ${unknownName}`);
    // A write refuses a repeated id, so the last row of each id replaces the earlier ones.
    const batch = new Map<string, EncodedJson>();
    // Rows of different tenants can have one id. The first repeat therefore reads the settings.
    let settings: CollectionDescription | undefined;
    const createKey = ({ id, attributes }: Upsert<A>): string =>
      settings?.tenantAttribute
        ? JSON.stringify([id, (attributes as Attributes | undefined)?.[settings.tenantAttribute]])
        : id;
    let batchLength = 0;
    let rowCount = 0;
    const writeBatch = async (): Promise<void> => {
      await this.#postRequest("write", "write", {
        upserts: [...batch.values()],
        timeoutMs,
        signal,
        nodeId,
      });
      batch.clear();
      batchLength = 0;
    };
    for await (const row of rows) {
      signal?.throwIfAborted();
      const text = encodeFields(row, `rows[${rowCount++}]`);
      if (!settings && !this.#tenant && batch.has(row.id)) {
        settings = await this.#executor.executeRequest<CollectionDescription>(
          { kind: "read", method: "GET", path: this.#path },
          { consistency: "strong", timeoutMs, signal, nodeId },
        );
        if (settings.tenantAttribute) await writeBatch();
      }
      batch.set(createKey(row), new EncodedJson(text));
      batchLength += text.length;
      if (batch.size === MAX_BATCH_ROWS || batchLength >= MAX_BATCH_LENGTH) await writeBatch();
    }
    if (batch.size > 0) await writeBatch();
    return { rowCount };
  }

  /** Returns the `k` rows nearest to a vector or to a stored row. */
  search(query: FullQuery<A>, options?: ReadOptions): Promise<SearchResult<Hit<A>>>;
  search<K extends keyof A & string>(
    query: Query<A> & NamedAttributes<K>,
    options?: ReadOptions,
  ): Promise<SearchResult<WithAttributes<Hit<A>, A, K>>>;
  search(query: Query<A>, options?: ReadOptions): Promise<SearchResult<PartialHit<A>>>;
  async search(query: Query<A>, options?: ReadOptions): Promise<unknown> {
    return this.#postRequest(query.text ? "read" : "search", "search", { ...query, ...options });
  }

  /** Runs up to 256 searches at one watermark. */
  searchBatch(
    searches: readonly FullQuery<A>[],
    options?: ReadOptions,
  ): Promise<BatchSearchResult<Hit<A>>>;
  searchBatch(
    searches: readonly Query<A>[],
    options?: ReadOptions,
  ): Promise<BatchSearchResult<PartialHit<A>>>;
  async searchBatch(searches: readonly Query<A>[], options?: ReadOptions): Promise<unknown> {
    const kind = searches.some((search) => search.text) ? "read" : "search";
    return this.#postRequest(kind, "search/batch", { searches, ...options });
  }

  /** Returns the rows of `ids`, without the absent ones. */
  get(ids: readonly string[], options?: ReadOptions & AllAttributes): Promise<GetResult<Row<A>>>;
  get<K extends keyof A & string>(
    ids: readonly string[],
    options: ReadOptions & NamedAttributes<K>,
  ): Promise<GetResult<WithAttributes<Row<A>, A, K>>>;
  get(
    ids: readonly string[],
    options: ReadOptions & Projection<A>,
  ): Promise<GetResult<WithSomeAttributes<Row<A>, A>>>;
  async get(ids: readonly string[], options?: ReadOptions & Projection<A>): Promise<unknown> {
    return this.#postRequest("read", "get", { ids, ...options });
  }

  async count(
    query?: { filter?: Filter<A> | undefined },
    options?: ReadOptions,
  ): Promise<ReadResult & { count: number }> {
    return this.#postRequest("read", "count", { ...query, ...options });
  }

  /** Returns one page of rows. */
  scan(scan?: FullScan<A>, options?: ReadOptions): Promise<ScanResult<Row<A>>>;
  scan(
    scan: Scan<A> & AllAttributes,
    options?: ReadOptions,
  ): Promise<ScanResult<RowWithOptionalVector<A>>>;
  scan(scan: Scan<A>, options?: ReadOptions): Promise<ScanResult<PartialRow<A>>>;
  async scan(scan?: Scan<A>, options?: ReadOptions): Promise<unknown> {
    return this.#postRequest("read", "scan", { ...scan, ...options });
  }

  /** Yields the rows of all pages. Each page is its own snapshot, with its own `timeoutMs`. */
  iterateRows(scan?: FullScan<A>, options?: ReadOptions): AsyncGenerator<Row<A>>;
  iterateRows(
    scan: Scan<A> & AllAttributes,
    options?: ReadOptions,
  ): AsyncGenerator<RowWithOptionalVector<A>>;
  iterateRows(scan: Scan<A>, options?: ReadOptions): AsyncGenerator<PartialRow<A>>;
  async *iterateRows(scan: Scan<A> = {}, options?: ReadOptions): AsyncGenerator<unknown> {
    let { cursor } = scan;
    do {
      const page = await this.scan({ ...scan, cursor }, options);
      yield* page.rows;
      cursor = page.nextCursor;
    } while (cursor);
  }

  #postRequest<T>(kind: RequestKind, operation: string, fields: object): Promise<T> {
    return this.#executor.executeRequest(
      { kind, method: "POST", path: `${this.#path}/${operation}` },
      this.#tenant ? { ...fields, tenant: this.#tenant } : fields,
    );
  }
}

function requireArray<T>(name: string, value: readonly T[]): readonly T[] {
  if (Array.isArray(value)) return value;
  throw createArgumentError(
    `${name} must be an array, got ${value === null ? value : typeof value}`,
  );
}
