// Makes a JSON Schema, a reader and a writer of one zod schema, in one walk, so that the three cannot disagree.
//
// zod's own parser drops unknown keys and may change a value, and its JSON Schema does not show all that. So it only
// ever judges a value: nothing that it returns is kept. The walk lists what it understands, and refuses the rest.

import { z } from "zod";

import { DeclarationError } from "./errors.js";

export interface Form {
  schema: Record<string, unknown>;
  /** Takes what the node has written, parsed with a bigint for each integer that a number would round. */
  read(json: unknown): unknown;
  /** With `fill`, a field that is left out has its default. */
  write(value: unknown, fill: boolean): string;
}

/** What is wrong with a part of a value. It quotes none of it. */
export class Fault extends Error {
  readonly path: string[] = [];
}

/** The type of a field that is being removed, along with its values: `fax: kh.dropped`. */
export const dropped = z.null().default(null);

const FOR_UNIONS = "give each case a nullable field of its own, or declare it z.unknown()";
const ADVICE: Record<string, string> = {
  optional: "is optional, and JSON has no undefined: use .nullable().default(null), or give it a default",
  union: `is a union: ${FOR_UNIONS}`,
  intersection: "is an intersection: use .extend()",
  tuple: "is a tuple: name its parts in an object",
  date: "is a Date, which would lose a time's offset and microseconds: use z.iso.datetime({ offset: true })",
  map: "is a Map: use z.record()",
  set: "is a Set: use z.array()",
  lazy: "is lazy, and may contain itself: keep its parts in an array, or declare any JSON as z.unknown()",
  pipe: "is transformed, so it would change each time that it is saved and read: do that in the handler",
  catch: "passes over what it cannot read: remove .catch()",
};

/** Checks that only judge a value. */
const JUDGES = new Set([
  "less_than", "greater_than", "multiple_of", "number_format", "bigint_format", "min_length", "max_length",
  "length_equals", "string_format", "custom", "describe", "meta",
]);

interface Check {
  check?: string;
  format?: string;
  normalize?: boolean;
  fn?: unknown;
}

export function formOf(type: z.core.$ZodType, path: string, within: z.core.$ZodType[] = []): Form {
  const def = (type as z.core.$ZodTypes | undefined)?._zod?.def;
  const refuse = (why: string) => new DeclarationError(`${path} ${why}`);
  if (!def) throw refuse("is not a schema of zod 4");
  if (within.includes(type)) throw refuse("contains itself: keep its parts in an array, or declare it z.unknown()");
  if ("coerce" in def && def.coerce) throw refuse("is coerced, and the node takes only values of the declared kind");
  const checks = [def, ...(def.checks ?? []).map((check) => check._zod.def)] as Check[];
  if (checks.some(({ check, normalize }) => normalize || (check !== undefined && !JUDGES.has(check)))) {
    throw refuse("has a check that may change its value, such as .trim(): do that in the handler");
  }
  if (checks.some(({ fn }) => Object.prototype.toString.call(fn) === "[object AsyncFunction]")) {
    throw refuse("has an async check, and a turn does not wait");
  }
  const has = (...formats: string[]) => checks.some(({ format }) => formats.includes(format ?? ""));
  const inner = (part: z.core.$ZodType, step = "") => formOf(part, path + step, [...within, type]);

  switch (def.type) {
    case "boolean":
      return BOOLEAN;
    case "number":
      return has("safeint", "int32", "uint32") ? INTEGER : FLOAT;
    case "bigint":
      if (has("uint64")) throw refuse("is unsigned, and an integer is stored with a sign: use z.int64()");
      return BIGINT;
    case "string":
      if (has("url")) return guarded(TEXT, (url) => faultOfUrl(type, url));
      if (has("datetime")) return textWith({ format: "date-time" });
      if (has("uuid", "guid")) return textWith({ format: "uuid" });
      return has("date") ? textWith({ format: "date" }) : TEXT;
    case "enum":
    case "literal": {
      const members = [...(type._zod.values ?? [])];
      if (members.every((member) => typeof member === "string")) return textWith({ enum: members });
      if (members.every((member) => typeof member === "boolean")) return BOOLEAN;
      if (members.every(Number.isSafeInteger)) return INTEGER;
      throw refuse("is an enum of several types: use only strings, or only integers");
    }
    case "unknown":
    case "any":
      return ANY;
    case "nullable":
      return nullable(inner(def.innerType));
    case "default":
    case "prefault":
    case "readonly":
      return inner(def.innerType);
    case "array":
      return list(inner(def.element, "[]"));
    case "record":
      if (inner(def.keyType, "'s key").schema.type !== "string") throw refuse("has keys that are not strings");
      if ("mode" in def && def.mode === "loose") throw refuse("is a loose record, which checks only some keys");
      if (def.keyType._zod.values && def.valueType._zod.optin) {
        throw refuse("is a record of fixed keys with a default, which nothing would fill in: use z.object()");
      }
      return guarded(dictionary(inner(def.valueType, "[]")), (record) => faultOfRecord(def, [...within, type], record));
    case "object":
      if (def.catchall && def.catchall._zod.def.type !== "never") {
        throw refuse("takes fields that it does not declare: keep those in a z.record()");
      }
      return object(
        Object.entries(def.shape).map(([name, part]): Field => {
          if (name === "__proto__") throw refuse("has a field named __proto__, which JavaScript does not keep");
          if (part === dropped) return { name, form: DROPPED, fallback: "null" };
          const form = inner(part, `.${name}`);
          return { name, form, fallback: defaultOf(part, form, `${path}.${name}`) };
        }),
      );
  }
  throw refuse(ADVICE[def.type] ?? `is of zod's type "${def.type}", which cannot be stored`);
}

/** Adds a check to a form, where zod would judge another value than the one that is kept. */
function guarded(form: Form, faultOf: (value: unknown) => string | undefined): Form {
  const check = (value: unknown) => {
    const fault = faultOf(value);
    if (fault) throw new Fault(fault);
    return value;
  };
  return {
    schema: form.schema,
    read: (json) => check(form.read(json)),
    write(value, fill) {
      const text = form.write(value, fill);
      check(value);
      return text;
    },
  };
}

/** zod passes over the key __proto__, and hides it from the refinements of the record and of what holds that. */
function faultOfRecord(def: z.core.$ZodRecordDef, holders: z.core.$ZodType[], record: unknown): string | undefined {
  const entry = Object.getOwnPropertyDescriptor(record, "__proto__");
  if (!entry) return undefined;
  if (holders.some(({ _zod }) => _zod.def.checks?.some((check) => check._zod.def.check === "custom"))) {
    return "has the key __proto__, which its refinement would not see";
  }
  const valid = z.safeParse(def.keyType, "__proto__").success && z.safeParse(def.valueType, entry.value).success;
  return valid ? undefined : "is not valid at the key __proto__";
}

function faultOfUrl(type: z.core.$ZodType, url: unknown): string | undefined {
  const { success, data } = z.safeParse(type, url);
  return success && data !== url ? "is a URL only without its white space" : undefined;
}

/** Returns a field's default as JSON, if it has one. The node fills it in, so it must always be the same. */
function defaultOf(type: z.core.$ZodType, form: Form, path: string): string | undefined {
  let def = (type as z.core.$ZodTypes)._zod.def;
  while (def.type === "nullable" || def.type === "readonly") def = (def.innerType as z.core.$ZodTypes)._zod.def;
  if (def.type !== "default" && def.type !== "prefault") return undefined;
  const declared = def;
  let texts: string[];
  try {
    texts = [0, 1].map(() => form.write(declared.defaultValue, true));
    if (!z.safeParse(type, declared.defaultValue).success) throw new Fault("fails its own checks");
  } catch (error) {
    if (!(error instanceof Fault)) throw error;
    throw new DeclarationError(`${path} has a default that does not fit it: it ${error.message}`);
  }
  if (texts[0] !== texts[1] || (madeByFunction(declared) && texts[0] !== "[]" && texts[0] !== "{}")) {
    throw new DeclarationError(`${path} has a default that a function makes: give it a value, or set it in a handler`);
  }
  return texts[0];
}

/** Two calls may agree, as for today's date. zod keeps the function as a property of the default's getter. */
function madeByFunction(def: object): boolean {
  const getter: object = Object.getOwnPropertyDescriptor(def, "defaultValue")?.get ?? {};
  return Reflect.ownKeys(getter).some((key) => typeof Reflect.get(getter, key) === "function");
}

/** A text that goes into a JSON Schema as it is. */
export class Literal {
  constructor(readonly json: string) {}
}

const asItIs = (json: unknown) => json;

function expect(holds: boolean, kind: string, value: unknown): void {
  if (!holds) throw new Fault(`takes ${kind}, not ${kindOf(value)}`);
}

function kindOf(value: unknown): string {
  if (value === null || value === undefined) return String(value);
  if (typeof value === "number") return Number.isFinite(value) ? "that number" : String(value);
  return typeof value === "object" ? `an instance of ${value.constructor?.name ?? "Object"}` : `a ${typeof value}`;
}

function at<T>(step: string, work: () => T): T {
  try {
    return work();
  } catch (error) {
    if (error instanceof Fault) error.path.unshift(step);
    throw error;
  }
}

/** Writes a string. Half of a surrogate pair has no form in UTF-8. */
export function quote(value: unknown): string {
  expect(typeof value === "string", "a string", value);
  if (/\p{Surrogate}/u.test(value as string)) throw new Fault("has half of a surrogate pair, as a cut string may");
  return JSON.stringify(value);
}

/** A number that is no safe integer gets a fraction or an exponent, so that no reader takes it for an integer. */
function writeFloat(value: unknown): string {
  expect(Number.isFinite(value), "a finite number", value);
  const number = value as number;
  if (Object.is(number, -0)) return "-0.0";
  return Math.abs(number) > Number.MAX_SAFE_INTEGER ? number.toExponential() : String(number);
}

const TEXT: Form = { schema: { type: "string" }, read: asItIs, write: quote };
const textWith = (more: object): Form => ({ ...TEXT, schema: { ...TEXT.schema, ...more } });
const FLOAT: Form = { schema: { type: "number" }, read: asItIs, write: writeFloat };
const DROPPED: Form = { schema: { "x-dropped": true }, read: () => null, write: () => "null" };

const BOOLEAN: Form = {
  schema: { type: "boolean" },
  read: asItIs,
  write(value) {
    expect(typeof value === "boolean", "true or false", value);
    return String(value);
  },
};

const INTEGER: Form = {
  schema: { type: "integer" },
  read(json) {
    if (typeof json === "bigint") throw new Fault("is beyond 2^53, and a number would round it: declare it z.int64()");
    return json;
  },
  write(value) {
    expect(Number.isSafeInteger(value), "an integer within 2^53", value);
    return String(value);
  },
};

const BIGINT: Form = {
  schema: { type: "integer" },
  read: (json) => BigInt(json as number | bigint),
  write(value) {
    expect(typeof value === "bigint", "a bigint", value);
    if (BigInt.asIntN(64, value as bigint) !== value) throw new Fault("has more than 64 bits");
    return String(value);
  },
};

const ANY: Form = {
  schema: {},
  read: asItIs,
  write(value) {
    if (value === null || typeof value === "boolean") return String(value);
    if (typeof value === "string") return quote(value);
    if (typeof value === "number") return writeFloat(value);
    if (typeof value !== "bigint") return (Array.isArray(value) ? ANY_LIST : ANY_DICTIONARY).write(value, false);
    if (Number.isSafeInteger(Number(value))) throw new Fault("has a small bigint, which would come back as a number");
    return String(value);
  },
};
const ANY_LIST = list(ANY);
const ANY_DICTIONARY = dictionary(ANY);

function nullable(present: Form): Form {
  return {
    schema: { anyOf: [present.schema, { type: "null" }] },
    read: (json) => (json === null ? null : present.read(json)),
    write: (value, fill) => (value === null ? "null" : present.write(value, fill)),
  };
}

function list(item: Form): Form {
  return {
    schema: { type: "array", items: item.schema },
    read: (json) => at("[]", () => (json as unknown[]).map((each) => item.read(each))),
    write(value, fill) {
      expect(Array.isArray(value), "an array", value);
      const items = value as unknown[];
      if (Object.keys(items).length > items.length) throw new Fault("is an array with other keys, such as -1");
      // Unlike map, from visits the holes.
      return at("[]", () => `[${Array.from(items, (each) => item.write(each, fill)).join(",")}]`);
    },
  };
}

/** A class's instance would come back without its class. The test allows for another realm's Object. */
function plain(value: unknown): Record<string, unknown> {
  expect(typeof value === "object" && value !== null, "a plain object", value);
  const parent: object | null = Object.getPrototypeOf(value);
  const isRoot = (o: object) => Object.getPrototypeOf(o) === null && typeof o.isPrototypeOf === "function";
  expect(parent === null || isRoot(parent), "a plain object", value);
  return value as Record<string, unknown>;
}

function dictionary(item: Form): Form {
  return {
    schema: { type: "object", additionalProperties: item.schema },
    // It is sorted, or its order would show whether the step before was in the same frame. It has no prototype, so that
    // "constructor" and "__proto__" are keys like any other.
    read(json) {
      const given = json as Record<string, unknown>;
      const items: Record<string, unknown> = Object.create(null);
      for (const key of Object.keys(given).sort()) items[key] = at("[]", () => item.read(given[key]));
      return items;
    },
    write(value, fill) {
      const items = Object.entries(plain(value));
      return at("[]", () => `{${items.map(([key, each]) => `${quote(key)}:${item.write(each, fill)}`).join(",")}}`);
    },
  };
}

interface Field {
  name: string;
  form: Form;
  fallback: string | undefined;
}

function object(fields: Field[]): Form {
  const names = new Set(fields.map(({ name }) => name));
  const quoted = fields.map(({ name }) => `${JSON.stringify(name)}:`);
  const describe = ({ form, fallback }: Field) =>
    fallback === undefined ? form.schema : { ...form.schema, default: new Literal(fallback) };
  const declaredOnly = (value: unknown) => {
    const given = plain(value);
    for (const name of Object.keys(given)) {
      if (!names.has(name)) throw new Fault(`has the field "${name}", which its schema does not declare`);
    }
    return given;
  };
  return {
    schema: {
      type: "object",
      properties: Object.fromEntries(fields.map((field) => [field.name, describe(field)])),
      required: fields.filter(({ fallback }) => fallback === undefined).map(({ name }) => name),
    },
    read(json) {
      const given = declaredOnly(json);
      for (const { name, form } of fields) given[name] = at(name, () => form.read(given[name]));
      return given;
    },
    write(value, fill) {
      const given = declaredOnly(value);
      const parts = fields.map(({ name, form, fallback }, i) => {
        const part = Object.hasOwn(given, name) ? given[name] : undefined;
        const filled = part === undefined && fill ? fallback : undefined;
        return quoted[i] + (filled ?? at(name, () => form.write(part, fill)));
      });
      return `{${parts.join(",")}}`;
    },
  };
}
