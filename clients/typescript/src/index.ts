export { Client } from "./client.js";
export type { Collection } from "./collection.js";
export { type ErrorCode, TidegateError } from "./errors.js";
export type { Filter, Operators } from "./filter.js";
export type { Session } from "./session.js";
export type * from "./types.js";
export { createRequestId } from "./write-outcome.js";
