// JSON that changes no value in silence. The built-in functions write NaN as null and a Map as {}, which a handler
// would take for zero, and they round the integers of an int64.
//
// Node.js 20 has no hook for the text of a number, so a large integer passes through them as a string with a mark that
// no data has.

let randomMark: string | undefined;
const mark = () => (randomMark ??= crypto.randomUUID());

/** A whole document that is JSON already, and has been checked. */
export class Verbatim {
  constructor(readonly text: string) {}
}

/** Writes a bigint as an integer, and throws a TypeError for what JSON cannot carry. */
export function stringify(document: unknown): string {
  if (document instanceof Verbatim) return document.text;
  let marked = false;
  const text = JSON.stringify(document, function (this: Record<string, unknown>, key, value: unknown) {
    if (typeof value === "bigint" || padded(value)) {
      marked = true;
      return mark() + (typeof value === "bigint" ? value : Number(value).toExponential());
    }
    if (value === undefined && key !== "" && !Array.isArray(this)) return undefined; // an optional field
    const unfit = value === null ? invalidDate(this[key]) : unfitness(value);
    if (unfit) throw new TypeError(`the body has ${unfit}${key && ` at "${key}"`}, which JSON cannot carry`);
    return value;
  });
  return marked ? text.replace(new RegExp(`"${mark()}([-+.e\\d]+)"`, "g"), "$1") : text;
}

/**
 * Says whether JSON would write a number's shortest digits and then zeros that make it another integer. Such a number
 * gets an exponent, so a float or an `any` takes it as the float that it is, and an integer field refuses it.
 */
function padded(value: unknown): boolean {
  const size = typeof value === "number" || value instanceof Number ? Math.abs(+value) : 0;
  return size > Number.MAX_SAFE_INTEGER && size < 1e21 && BigInt(size) !== BigInt(String(size));
}

function invalidDate(original: unknown): string | undefined {
  return original instanceof Date ? "an invalid Date" : undefined;
}

/** Names a value if JSON would lose it. Its `toJSON`, if any, has been called. */
function unfitness(value: unknown): string | undefined {
  if (typeof value === "string" || typeof value === "boolean" || Array.isArray(value)) return undefined;
  if (typeof value === "number" || value instanceof Number) return Number.isFinite(+value) ? undefined : String(value);
  if (typeof value !== "object") return value === undefined ? "undefined" : `a ${typeof value}`;
  // A Map, a Set, a Promise and their like keep their contents out of their properties.
  const kind = Object.prototype.toString.call(value).slice("[object ".length, -1);
  const hides = !["Object", "String", "Boolean"].includes(kind) && Object.keys(value!).length === 0;
  return hides ? `a ${kind}` : unwrittenField(value!);
}

/** JSON has only an object's own enumerable fields. The compiler also counts its getters, and what it inherits. */
function unwrittenField(value: object): string | undefined {
  for (let holder = value; holder && holder !== Object.prototype; holder = Object.getPrototypeOf(holder)) {
    for (const name of Object.getOwnPropertyNames(holder)) {
      // Another realm has an Object.prototype of its own, with a getter for __proto__.
      if (Object.prototype.propertyIsEnumerable.call(value, name) || name === "__proto__") continue;
      const field = Object.getOwnPropertyDescriptor(holder, name)!;
      if (field.get) return `a getter for "${name}"`;
      if (field.enumerable && field.value !== undefined && typeof field.value !== "function") {
        return `the inherited field "${name}"`;
      }
    }
  }
  return undefined;
}

/** Reads an integer as a bigint if it is beyond `Number.MAX_SAFE_INTEGER`. */
export function parse(text: string): unknown {
  if (!/[:,[\s-]\d{16}/.test(text)) return JSON.parse(text); // a document is an object, so no number begins it
  let inString = false;
  const marked = text.replace(/\\.|"|-?\d[\d.eE+-]*/g, (token) => {
    if (token === '"') inString = !inString;
    const large = !inString && /^-?\d{16,}$/.test(token) && !Number.isSafeInteger(Number(token));
    return large ? `"${mark()}${token}"` : token;
  });
  return JSON.parse(marked, (_, value: unknown) =>
    typeof value === "string" && value.startsWith(mark()) ? BigInt(value.slice(mark().length)) : value,
  );
}
