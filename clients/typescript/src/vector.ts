/** Encodes vectors as JSON. See journal/decisions/clients/typescript-client.md for the timings. */

import { createArgumentError } from "./errors.js";

const MAX_DIMENSION = 4096;
/** For each biased binary exponent, a decimal one that leaves the nine digits that a float32 needs. */
const DECIMAL_EXPONENTS = Int8Array.from(
  { length: 255 },
  (_, biased) => Math.floor((biased - 127) * Math.log10(2)) - 8,
);
const SCALES = Float64Array.from(DECIMAL_EXPONENTS, (exponent) => Number(`1e${-exponent}`));
const floatView = new Float32Array(1);
const bitsView = new Int32Array(floatView.buffer);
const [COMMA, MINUS, ZERO, LETTER_E] = [0x2c, 0x2d, 0x30, 0x65];
const buffer = new Uint8Array(MAX_DIMENSION * "-1000000000e-53,".length);
const decoder = new TextDecoder();

/** Returns a JSON array whose numbers parse as the float32 values of `vector`. */
export function encodeVector(vector: unknown, path: string): string {
  if (!Array.isArray(vector) && !(ArrayBuffer.isView(vector) && "length" in vector)) {
    throw createArgumentError(`${path} must be an array of numbers, got ${typeof vector}`);
  }
  const components = vector as ArrayLike<unknown>;
  if (components.length > MAX_DIMENSION) {
    throw createArgumentError(
      `${path} has ${components.length} components, the limit is ${MAX_DIMENSION}`,
    );
  }
  let offset = 0;
  for (let index = 0; index < components.length; index++) {
    const component = components[index];
    const value = typeof component === "number" ? Math.fround(component) : Number.NaN;
    if (!Number.isFinite(value)) {
      throw createArgumentError(
        `${path}[${index}] must be a finite float32, got ${typeof component} ${String(component)}`,
      );
    }
    if (index > 0) buffer[offset++] = COMMA;
    offset = writeComponent(value, offset);
  }
  return `[${decoder.decode(buffer.subarray(0, offset))}]`;
}

/** Writes `value` as an integer and an exponent, and returns the offset after it. */
function writeComponent(value: number, start: number): number {
  let offset = start;
  floatView[0] = value;
  const bits = bitsView[0] as number;
  if (bits < 0) buffer[offset++] = MINUS;
  if (value === 0) return writeDigits(0, 1, offset);
  const exponent = DECIMAL_EXPONENTS[(bits >> 23) & 0xff] as number;
  const digits = (Math.abs(value) * (SCALES[(bits >> 23) & 0xff] as number) + 0.5) | 0;
  // Only a subnormal value has fewer than nine digits.
  offset = writeDigits(
    digits,
    digits >= 1e9 ? 10 : digits >= 1e8 ? 9 : String(digits).length,
    offset,
  );
  buffer[offset++] = LETTER_E;
  if (exponent < 0) buffer[offset++] = MINUS;
  return writeDigits(Math.abs(exponent), Math.abs(exponent) < 10 ? 1 : 2, offset);
}

function writeDigits(value: number, digitCount: number, start: number): number {
  let rest = value | 0;
  for (let offset = start + digitCount - 1; offset >= start; offset--) {
    const quotient = (rest / 10) | 0;
    buffer[offset] = ZERO + rest - 10 * quotient;
    rest = quotient;
  }
  return start + digitCount;
}
