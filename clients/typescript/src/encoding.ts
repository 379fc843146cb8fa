/** Encodes requests. It refuses the values that `JSON.stringify` would drop or change silently. */

import { createArgumentError } from "./errors.js";
import { encodeVector } from "./vector.js";

/** Above the node's limit for attributes. It also ends a circular reference. */
const MAX_DEPTH = 140;

/** Property names are converted to snake case only in `fields`. The others are the user's data. */
type Context = "fields" | "attributes" | "filter" | "deleteFilter";

/** JSON text that is inserted into a request unchanged. */
export class EncodedJson {
  constructor(readonly text: string) {}
}

/** Returns the JSON of request fields. Unknown fields are kept, so that the node refuses them. */
export function encodeFields(fields: unknown, path = ""): string {
  return encodeValue(fields, path, "fields", 0);
}

function convertToSnakeCase(name: string): string {
  return name.replace(/[A-Z]/g, (letter) => `_${letter.toLowerCase()}`);
}

/** Returns `name` as one segment of a URL path. */
export function encodeName(name: string): string {
  // URL parsers resolve dot segments, and an unpaired surrogate has no UTF-8 form.
  if (typeof name !== "string" || /^\.{0,2}$|\p{Surrogate}/u.test(name)) {
    throw createArgumentError(
      `name must be a Unicode string other than "", "." and "..", got ${JSON.stringify(name)}`,
    );
  }
  return encodeURIComponent(name);
}

function encodeValue(value: unknown, path: string, context: Context, depth: number): string {
  if (value === null || typeof value === "string" || typeof value === "boolean") {
    return JSON.stringify(value);
  }
  if (typeof value === "bigint") return String(value);
  if (typeof value === "number" && Number.isFinite(value)) {
    // `String` pads such a number with zeros, which the node would store as a different integer.
    return Math.abs(value) > Number.MAX_SAFE_INTEGER ? value.toExponential() : String(value);
  }
  if (typeof value !== "object" || (value instanceof Date && Number.isNaN(value.getTime()))) {
    throw createArgumentError(`${path} must be a JSON value, got ${String(value)}`);
  }
  if (depth > MAX_DEPTH) {
    throw createArgumentError(`${path.slice(0, 80)} is circular or has over ${MAX_DEPTH} levels`);
  }
  if (value instanceof EncodedJson) return value.text;
  if ("toJSON" in value && typeof value.toJSON === "function") {
    return encodeValue(value.toJSON(), path, context, depth + 1);
  }
  if (Array.isArray(value) || (ArrayBuffer.isView(value) && "length" in value)) {
    const elements = value as ArrayLike<unknown>;
    // `join` would copy the text once for each level of nesting.
    let text = "";
    for (let index = 0; index < elements.length; index++) {
      if (index > 0) text += ",";
      text += encodeValue(elements[index], `${path}[${index}]`, context, depth + 1);
    }
    return `[${text}]`;
  }
  return encodeObject(value, path, context, depth);
}

function encodeObject(object: object, path: string, context: Context, depth: number): string {
  const typeTag = Object.prototype.toString.call(object);
  if (typeTag !== "[object Object]") {
    throw createArgumentError(`${path} must be a JSON value, got ${typeTag}`);
  }
  let text = "";
  for (const [name, value] of Object.entries(object)) {
    // A filter would match more rows without the condition, so there `undefined` is refused.
    if (value === undefined && (context === "fields" || context === "attributes")) continue;
    const memberPath = path ? `${path}.${name}` : name;
    if (text) text += ",";
    text +=
      context === "fields"
        ? `${JSON.stringify(convertToSnakeCase(name))}:${encodeField(name, value, memberPath, depth + 1)}`
        : `${JSON.stringify(name)}:${encodeValue(value, memberPath, context, depth + 1)}`;
  }
  if (context === "deleteFilter" && !text) {
    throw createArgumentError(`${path} of a delete must not be {}, which matches every row`);
  }
  return `{${text}}`;
}

function encodeField(name: string, value: unknown, path: string, depth: number): string {
  if (name === "vector") return encodeVector(value, path);
  if (path === "deleteFilter" || path === "deleteIf.filter") {
    return encodeValue(value, path, "deleteFilter", depth);
  }
  if (path === "scope") return encodeValue(value, path, "filter", depth);
  // The node would accept these, but they would bypass the handling of their counterparts.
  if (name.includes("_")) throw createArgumentError(`field ${path} must be in camel case`);
  if (path === "token")
    throw createArgumentError("field token is unknown; pass it to createSession");
  return encodeValue(
    value,
    path,
    name === "attributes" || name === "filter" ? name : "fields",
    depth,
  );
}
