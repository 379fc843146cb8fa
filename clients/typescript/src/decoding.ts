/** Decodes responses without rounding large integers. */

export type JsonObject = Record<string, unknown>;

/** Nodes send compact JSON, and a float always has a fraction or an exponent. */
const LONG_INTEGER = /[:,[]-?\d{16,}[,\]}]/;
const STRING_OR_LONG_INTEGER = /"[^"\\]*(?:\\.[^"\\]*)*"|([:,[])(-?\d{16,})(?=[,\]}])/g;
const camelCaseNames = new Map<string, string>();

/** Parses a response, and converts the names outside of attributes to camel case. */
export function decodeResponse(text: string): unknown {
  if (!LONG_INTEGER.test(text)) return convertFields(JSON.parse(text), undefined);
  // Before Node 21, a reviver cannot see the source text of a number.
  const marker = `${crypto.getRandomValues(new Uint32Array(4)).join("-")}:`;
  const markedText = text.replace(
    STRING_OR_LONG_INTEGER,
    (match, delimiter?: string, digits?: string) =>
      digits && !Number.isSafeInteger(Number(digits)) ? `${delimiter}"${marker}${digits}"` : match,
  );
  return convertFields(JSON.parse(markedText), marker);
}

export function isObject(value: unknown): value is JsonObject {
  return typeof value === "object" && value !== null;
}

function convertFields(value: unknown, marker: string | undefined): unknown {
  if (Array.isArray(value)) return value.map((element) => convertFields(element, marker));
  if (!isObject(value)) return value;
  const fields: JsonObject = {};
  for (const [name, field] of Object.entries(value)) {
    if (name === "attributes" || name === "scope")
      fields[name] = marker ? restoreIntegers(field, marker) : field;
    else if (name === "vector") fields[name] = field;
    else fields[convertToCamelCase(name)] = convertFields(field, marker);
  }
  return fields;
}

function convertToCamelCase(name: string): string {
  let converted = camelCaseNames.get(name);
  if (converted === undefined) {
    converted = name.replace(/_([a-z])/g, (_, letter: string) => letter.toUpperCase());
    camelCaseNames.set(name, converted);
  }
  return converted;
}

function restoreIntegers(value: unknown, marker: string): unknown {
  if (typeof value === "string" && value.startsWith(marker))
    return BigInt(value.slice(marker.length));
  if (isObject(value)) {
    for (const name of Object.keys(value)) value[name] = restoreIntegers(value[name], marker);
  }
  return value;
}
