/** The arguments and results of the public API. Names are those of the HTTP API in camel case. */

import type { Filter } from "./filter.js";

/** A 64-bit hybrid logical clock value in decimal. Compare two with `BigInt(a) < BigInt(b)`. */
export type Timestamp = string;
export type Vector = readonly number[] | Float32Array | Float64Array;
export type Metric = "cosine" | "dot" | "l2";
export type VectorType = "float32" | "float16";
export type IndexKind = "graph" | "partitioned";

/** The attributes of a collection that was opened without a type argument. */
export type Attributes = Record<string, unknown>;

/** How a written `T` reads back. An integer is a `bigint` only beyond the safe range of `number`. */
export type Stored<T> = T extends { toJSON(): infer Json }
  ? Json
  : T extends bigint
    ? number | bigint
    : T extends object
      ? { [K in keyof T]: Stored<T[K]> }
      : T;

export interface ClientOptions {
  /** Defaults to the environment variable `TIDEGATE_API_KEY`. */
  apiKey?: string | undefined;
  /** Reads prefer the nodes of this zone. */
  zone?: string | undefined;
  /** Whether to also use the URLs that the nodes advertise. The default is true, except in a web page. */
  discoverMembers?: boolean | undefined;
  /** Replaces the global `fetch`. It must not repeat requests. */
  fetch?: ((url: string, init: RequestInit) => Promise<Response>) | undefined;
}

export interface RequestOptions {
  /** Covers all attempts. The default is 1,000 for a read and 5,000 for a write. */
  timeoutMs?: number | undefined;
  /** Rejects with its reason, or with `OUTCOME_UNKNOWN` if a write may still apply. */
  signal?: AbortSignal | undefined;
  /** Sends the request only to this member. */
  nodeId?: string | undefined;
}

export interface ReadOptions extends RequestOptions {
  /** `wait` never forwards, and `fail` neither waits nor forwards. */
  onLag?: "auto" | "wait" | "fail" | undefined;
  /** `strong` also covers every write that was acknowledged before the request began. */
  consistency?: "session" | "strong" | undefined;
  maxStalenessMs?: number | undefined;
}

export interface WriteOptions extends RequestOptions {
  /** A UUIDv7, by default a new one. Pass `error.requestId` to repeat a write. */
  requestId?: string | undefined;
}

export interface RowWriteOptions extends WriteOptions {
  /** The write fails with `FAILED_PRECONDITION` unless all of them hold. */
  conditions?: readonly Condition[] | undefined;
  /** The write fails with `FAILED_PRECONDITION` if it would delete more rows. */
  maxDeletedCount?: number | undefined;
}

export interface Condition {
  /** The row's collection. The default is that of the write. */
  collection?: string | undefined;
  /** The row's tenant. The default is that of the write. */
  tenant?: string | undefined;
  id: string;
  /** The row's current `commitTimestamp`, or `"0"` if the row must be absent. */
  commitTimestamp: Timestamp;
}

export interface CollectionSettings {
  dimension: number;
  metric: Metric;
  /** The type to which the vectors of rows are rounded. The default is `"float32"`. */
  vectorType?: VectorType | undefined;
  /** The attributes that the text index covers. */
  textAttributes?: readonly string[] | undefined;
  /** The attribute that has each row's tenant. Ids are then unique within a tenant. */
  tenantAttribute?: string | null | undefined;
}

export interface CollectionDescription extends CollectionSettings {
  /** Never an alias. */
  name: string;
  index: IndexKind;
  /** Absent in the answer of a node before release 0.4. */
  aliases?: string[];
}

/** What an API key may do. A limit that is `undefined` is refused, so that it cannot be lost. */
export interface KeySettings {
  role: "read" | "write" | "admin";
  /** The names of the collections and aliases that the key may use. */
  collections?: readonly string[];
  /** Equalities that every row read, replaced or written must satisfy. */
  scope?: Record<string, string | number | bigint | boolean>;
  /** What each node accepts from the key. Past a limit, it answers `OVERLOADED`. */
  limits?: { concurrentReads?: number; writesPerSecond?: number };
}

/** A whole row. `attributes` is optional only if `A` has no required property. */
export type Upsert<A = Attributes> = { id: string; vector: Vector } & (Record<
  never,
  never
> extends A
  ? { attributes?: A | undefined }
  : { attributes: A });

export interface Update<A = Attributes> {
  id: string;
  /** Merged into the row. `null` removes an attribute, which must therefore be optional. */
  attributes: { [K in keyof A]?: undefined extends A[K] ? A[K] | null : NonNullable<A[K]> };
}

/** The parts of one atomic write. */
export interface Write<A = Attributes> {
  upserts?: readonly Upsert<A>[] | undefined;
  updates?: readonly Update<A>[] | undefined;
  deletes?: readonly string[] | undefined;
  /** Deletes those of `ids` that match `filter`. */
  deleteIf?: { ids: readonly string[]; filter: Filter<A> } | undefined;
  /** Deletes all matching rows, before the other parts apply. */
  deleteFilter?: Filter<A> | undefined;
}

/** The rows to delete. Given both properties, only those `ids` that match. */
export type RowSelector<A = Attributes> =
  { ids: readonly string[]; filter?: Filter<A> } | { filter: Filter<A> };

export interface TextQuery {
  /** Words to look for in the collection's `textAttributes`. */
  query: string;
  /** The text's share of a fused score, from 0 to 1. */
  weight?: number | undefined;
}

/** The name of an attribute, or a nested path within one. */
export type AttributePath<A = Attributes> = (keyof A & string) | `${keyof A & string}.${string}`;

export interface Projection<A = Attributes> {
  /** Whether to return attributes, or those to return. The default is true. */
  includeAttributes?: boolean | readonly AttributePath<A>[] | undefined;
}

/** The hit or row `T` of a request whose `includeAttributes` lists the attributes `K`. */
export type WithAttributes<T, A, K extends keyof A> = Omit<T, "attributes"> & {
  attributes: Stored<Pick<A, K>>;
};

/** The hit or row `T` of a request with any `includeAttributes`. */
export type WithSomeAttributes<T, A> = Omit<T, "attributes"> & {
  attributes?: DeepPartial<Stored<A>>;
};

type DeepPartial<T> = T extends object ? { [K in keyof T]?: DeepPartial<T[K]> } : T;

export type Query<A = Attributes> = (
  | { vector: Vector; id?: never }
  | { id: string; vector?: never }
  | { text: TextQuery; vector?: never; id?: never }
) & {
  /** The number of hits, or with `groupBy` of groups. */
  k: number;
  /** The rows of a group share its value. A row without it is its own group. */
  groupBy?: AttributePath<A> | undefined;
  /** The most hits of a group. The default is 1. */
  groupSize?: number | undefined;
  /** Ranks by BM25, or with `vector` or `id` by both. It excludes `scoreThreshold`. */
  text?: TextQuery | undefined;
  filter?: Filter<A> | undefined;
  /** Scans all matching rows and returns the true top `k`. */
  exact?: boolean | undefined;
  /** Drops hits with a lower score, or under `l2` a greater distance. */
  scoreThreshold?: number | undefined;
  /** The same limit for the `vectorScore` of a hybrid search. It applies before `k` does. */
  minVectorScore?: number | undefined;
} & Projection<A>;

export interface Scan<A = Attributes> extends Projection<A> {
  filter?: Filter<A> | undefined;
  /** The maximum number of rows in a page. */
  limit?: number | undefined;
  /** The `nextCursor` of the previous page. */
  cursor?: string | null | undefined;
  includeVectors?: boolean | undefined;
}

export interface Hit<A = Attributes> {
  id: string;
  /** Present if the collection has a `tenantAttribute`. */
  tenant?: string;
  score: number;
  /** In a hybrid search, whose `score` is fused, the `score` without the text. */
  vectorScore?: number;
  /** In a hybrid search, the BM25 score. */
  textScore?: number;
  commitTimestamp: Timestamp;
  attributes: Stored<A>;
}

export interface Row<A = Attributes> {
  id: string;
  /** Present if the collection has a `tenantAttribute`. */
  tenant?: string;
  /** Each component is the shortest decimal of the stored float32. */
  vector: number[];
  commitTimestamp: Timestamp;
  attributes: Stored<A>;
}

/** `T` from a request that may have excluded its property `K`. */
export type WithOptional<T, K extends keyof T> = Omit<T, K> & Partial<Pick<T, K>>;

export interface ReadResult {
  /** The timestamp of the snapshot that was read. */
  watermark: Timestamp;
  /** The node that admitted the read. */
  servedBy: string;
  /** Covers this request and those that the session completed before it began. */
  token: string;
}

export interface WriteResult {
  commitTimestamp: Timestamp;
  /** Covers this request and those that the session completed before it began. */
  token: string;
}

export interface RowWriteResult extends WriteResult {
  deletedCount: number;
}

export interface SearchResult<H = Hit> extends ReadResult {
  /** Best first. */
  hits: H[];
}

export interface BatchSearchResult<H = Hit> extends ReadResult {
  results: { hits: H[] }[];
}

export interface ScanResult<R = Row> extends ReadResult {
  rows: R[];
  /** Null after the last page. */
  nextCursor: string | null;
}
