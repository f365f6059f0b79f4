// Plays generated pairs of releases whose schemas are zod's, as models.py does pydantic's. Usage: models.js FIRST COUNT
//
// Values go in as a client's JSON, which this file writes, and are looked at as the objects that handlers get. Neither
// the oracle nor the comparison uses the library's codec. A release may be refused, and a value may wait. But none may
// be lost or misread, and what is plainly sound must pass.

import assert, { AssertionError } from "node:assert/strict";

import * as kh from "keelhaul/actors";
import { z } from "zod";

const LEAVES = {
  int: [z.int(), [0, 1, -1, 5, Number.MAX_SAFE_INTEGER, Number.MIN_SAFE_INTEGER]],
  int64: [z.int64(), [0n, 5n, 2n ** 53n + 1n, 2n ** 63n - 1n, -(2n ** 63n)]],
  float: [z.number(), [0, -0, 0.1, 5, 1e21, 5e-324, Number.MAX_VALUE, 123456789012345680, 2 ** 53]],
  boolean: [z.boolean(), [false, true]],
  string: [z.string(), ["", "a", 'q"\\\t\n\0', "é\u2028😀<&>", "null", ":9007199254740993.5", "long ".repeat(600)]],
  time: [z.iso.datetime({ offset: true }), ["2030-01-02T03:04:05.678901234-03:30", "0001-01-01T00:00:00Z"]],
  date: [z.iso.date(), ["2030-01-02", "9999-12-31"]],
  enum: [z.enum(["", "x"]), ["", "x"]],
  json: [z.unknown(), [null, 0, "", [], {}, { a: [1.5, null, { A: 10n ** 30n }], "\t": "\n" }]],
} satisfies Record<string, [z.ZodType, unknown[]]>;

type Leaf = keyof typeof LEAVES;
type Struct = { kind: "object"; fields: Field[] };
type Type = Struct | { kind: Leaf | "dropped" } | { kind: "nullable" | "array" | "record"; of: Type };
type Value = Record<string, unknown>;

interface Field {
  name: string;
  type: Type;
  /** A field without one is required. */
  fallback: [unknown] | undefined;
}

let state = 1;
const below = (n: number) => Math.floor(((state = (state * 48271) % 2147483647) / 2147483647) * n);
const pick = <T>(choices: readonly T[]): T => choices[below(choices.length)]!;
const sample = <T>(choices: T[], n: number): T[] =>
  Array.from({ length: n }, () => choices.splice(below(choices.length), 1)[0]!);
const takesNull = ({ kind }: Type) => kind === "nullable" || kind === "json";
const kept = ({ fields }: Struct) => fields.filter(({ type }) => type.kind !== "dropped");
const mapValues = (value: unknown, f: (part: unknown) => unknown): Value =>
  Object.fromEntries(Object.entries(value as Value).map(([key, part]) => [key, f(part)]));

function drawType(depth: number): Type {
  if (depth >= 3 || below(9 + 3 * depth) >= 5) return { kind: pick(Object.keys(LEAVES) as Leaf[]) };
  const kind = pick(["nullable", "array", "record", "object", "object"] as const);
  if (kind === "object") return drawObject(depth + 1);
  const of = drawType(depth + 1);
  return kind === "nullable" && takesNull(of) ? of : { kind, of };
}

function drawObject(depth: number): Struct {
  const names = sample(["a", "A", "b", "note", "NOTE", "é", "type", "default", "length", "valueOf"], 1 + below(4));
  return { kind: "object", fields: names.map((name) => drawField(name, drawType(depth))) };
}

function drawField(name: string, type: Type, required = below(4) === 0): Field {
  return { name, type, fallback: required ? undefined : [takesNull(type) ? null : drawValue(type)] };
}

/** Zeros are common, since those are what a release may pass over. */
function drawValue(type: Type): unknown {
  const size = pick([0, 0, 1, 3]);
  switch (type.kind) {
    case "dropped":
      return null;
    case "nullable":
      return below(5) < 2 ? null : drawValue(type.of);
    case "array":
      return Array.from({ length: size }, () => drawValue(type.of));
    case "record":
      return Object.fromEntries(sample(["", "k", "K", "7", "__proto__"], size).map((k) => [k, drawValue(type.of)]));
    case "object":
      return Object.fromEntries(kept(type).map(({ name, type }) => [name, drawValue(type)]));
  }
  const values: unknown[] = LEAVES[type.kind][1];
  return structuredClone(below(5) < 2 ? values[0] : pick(values));
}

function objectsIn(type: Type): Struct[] {
  if (type.kind === "object") return [type, ...type.fields.flatMap((field) => objectsIn(field.type))];
  return "of" in type ? objectsIn(type.of) : [];
}

const SOUND = ["add", "drop", "reorder", "widen"];
const EDITS = [...SOUND, "add", "require", "remove", "rename", "retype", "narrow", "null", "not null", "default"];

function edit(first: Struct): [Struct, string] {
  const root = structuredClone(first);
  const target = pick(objectsIn(root));
  const field = pick(target.fields);
  const retype = (type: Type) => Object.assign(field, drawField(field.name, type));
  let what = pick(EDITS);
  if (what === "add" || what === "require") target.fields.push(drawField("new", drawType(1), what === "require"));
  if (what === "drop") Object.assign(field, { type: { kind: "dropped" }, fallback: [null] });
  if (what === "reorder") target.fields.reverse();
  if (what === "remove") target.fields.splice(target.fields.indexOf(field), 1);
  if (what === "rename") field.name += "2";
  if (what === "retype") retype(drawType(3));
  if (what === "default") retype(field.type);
  if (what === "null" && !takesNull(field.type)) retype({ kind: "nullable", of: field.type });
  if (what === "not null" && field.type.kind === "nullable") retype(field.type.of);
  if (what === "narrow" && field.type.kind === "int64") retype({ kind: pick(["int", "float"] as const) });
  if (what === "widen" && field.type.kind === "int") {
    field.type = { kind: "int64" };
    field.fallback &&= [BigInt(field.fallback[0] as number)];
  }
  for (const outer of objectsIn(root).flatMap(({ fields }) => fields)) {
    if (!outer.fallback?.[0] || !objectsIn(outer.type).includes(target)) continue;
    outer.fallback = [drawValue(outer.type)];
    what += " within a default";
  }
  return [root, what];
}

function schemaOf(type: Type): z.ZodType {
  switch (type.kind) {
    case "dropped":
      return kh.dropped;
    case "nullable":
      return schemaOf(type.of).nullable();
    case "array":
      return z.array(schemaOf(type.of));
    case "record":
      return z.record(z.string(), schemaOf(type.of));
    case "object": {
      const of = ({ type, fallback }: Field) =>
        fallback && type.kind !== "dropped" ? schemaOf(type).default(fallback[0]) : schemaOf(type);
      return z.object(Object.fromEntries(type.fields.map((field) => [field.name, of(field)])));
    }
  }
  return LEAVES[type.kind][0];
}

/** Writes JSON with sorted keys. With `marks` it tells a bigint from a number, and is then no JSON. */
function write(value: unknown, marks = true): string {
  if (typeof value === "bigint") return marks ? `${value}n` : `${value}`;
  if (Object.is(value, -0)) return "-0.0";
  if (typeof value === "number") return Number.isSafeInteger(value) ? `${value}` : value.toExponential();
  if (Array.isArray(value)) return `[${value.map((part) => write(part, marks))}]`;
  if (typeof value !== "object" || value === null) return JSON.stringify(value);
  const keys = Object.keys(value).sort();
  return `{${keys.map((key) => `${JSON.stringify(key)}:${write((value as Value)[key], marks)}`)}}`;
}

function withoutDropped(type: Type, value: unknown): unknown {
  if (value === null) return null;
  if (type.kind === "nullable") return withoutDropped(type.of, value);
  if (type.kind === "array") return (value as unknown[]).map((part) => withoutDropped(type.of, part));
  if (type.kind === "record") return mapValues(value, (part) => withoutDropped(type.of, part));
  if (type.kind !== "object") return value;
  return Object.fromEntries(kept(type).map(({ name, type }) => [name, withoutDropped(type, (value as Value)[name])]));
}

/** No right reading exists, so the value must wait. */
class Unreadable extends Error {}

/** The oracle. It leaves out a field that the reader lacks: whether that is lost shows when its release is back. */
function readAs(writer: Type, reader: Type, value: unknown): unknown {
  const need = (holds: boolean) => assert(holds, new Unreadable());
  if (value === null) {
    need(takesNull(reader));
    return null;
  }
  if (writer.kind === "nullable") return readAs(writer.of, reader, value);
  if (reader.kind === "nullable") return readAs(writer, reader.of, value);
  if (reader.kind === "int64" && Number.isInteger(value)) return BigInt(value as number);
  if (typeof value === "bigint" && (reader.kind === "int" || reader.kind === "float")) {
    need(BigInt(Number(value)) === value);
    return Number(value);
  }
  if (reader.kind in LEAVES) return value;
  need(writer.kind === reader.kind);
  if ("of" in writer && "of" in reader) {
    const read = (part: unknown) => readAs(writer.of, reader.of, part);
    return Array.isArray(value) ? value.map(read) : mapValues(value, read);
  }
  const read = ({ name, type, fallback }: Field) => {
    const written = kept(writer as Struct).find((field) => field.name === name);
    need(Boolean(written ?? fallback));
    return written ? readAs(written.type, type, (value as Value)[name]) : fallback![0];
  };
  return Object.fromEntries(kept(reader as Struct).map((field) => [field.name, read(field)]));
}

const HOUR = 3_600_000;
const PLACES = ["state", "item"];

/** Keeps a value in the state, in a collection and in a timer's message, and notes what its handlers are given. */
class Release {
  readonly actor;
  #seen: string | undefined;

  /** Each has its own name for the client's message, which the gate judges by other rules. */
  constructor(
    readonly root: Struct,
    readonly keep: string,
  ) {
    const [body, nothing] = [schemaOf(root), z.object({})];
    const see = (value: unknown) => void (this.#seen = write(withoutDropped(root, value)));
    const actor = (this.actor = kh.actor("keeper", z.object({ value: body.nullable().default(null) })));
    const items = actor.collection("items", body);
    const ring = actor.on("ring", { body, internal: true }, (_, m) => see(m));
    actor.on(keep, { body }, (t, m) => {
      see(m);
      t.state.value = m;
      items.put(t, "it", m);
      t.setTimer("it", { afterMs: HOUR }, ring, m);
    });
    actor.on("state", { body: nothing }, (t) => see(t.state.value));
    actor.on("item", { body: nothing }, (t) => {
      const item = items.get(t, "it");
      items.put(t, "it", item);
      see(item);
    });
  }

  /** Gives nothing if the value waits, or is rejected. */
  async observe(act: () => Promise<unknown>): Promise<string | undefined> {
    this.#seen = undefined;
    try {
      await act();
    } catch (error) {
      if (error instanceof kh.TurnFailed) return undefined;
      throw error;
    }
    return this.#seen;
  }
}

const WRONG: Record<string, string[]> = {
  int: ['"1"', "1.5", "9007199254740993", "true"],
  int64: ['"1"', "1.5", "9223372036854775808"],
  float: ['"1"', "9223372036854775809", "1e400"],
  boolean: ["1", '"true"'],
  string: ["1", '"\\ud800"'],
  time: ["0", '"2030-01-02"'],
  json: ["[0.12345678901234567891]", "1e400", '{"a":1,"a":2}'],
};

/** Gives bodies that are a little wrong or short, and what each must be read as, or nothing if it must be rejected. */
function spoil(root: Struct): [string, string?][] {
  const value = drawValue(root) as Value;
  const { name, type, fallback } = pick(root.fields);
  const { [name]: part, ...rest } = value;
  const plus = (base: Value, key: string, json: string): [string] => [
    `{${[write(base, false).slice(1, -1), `"${key}":${json}`].filter(Boolean)}}`,
  ];
  const otherCase = name === name.toUpperCase() ? name.toLowerCase() : name.toUpperCase();
  return [
    [write(rest, false), fallback && write({ ...rest, [name]: fallback[0] })],
    plus(otherCase in value ? value : rest, otherCase, write(part, false)),
    plus(value, name, write(part, false)),
    plus(value, "unknown", "null"),
    ...[...(takesNull(type) ? [] : ["null"]), ...(WRONG[type.kind] ?? [])].map((json) => plus(rest, name, json)),
  ];
}

const tally: Record<string, number> = {};
const count = (what: string) => void (tally[what] = (tally[what] ?? 0) + 1);

async function play(w: kh.World, old: Release, fresh: Release, what: string): Promise<void> {
  const sound = SOUND.includes(what);
  const expect = (got: string | undefined, want: string | undefined, where: string) =>
    assert(got === want, `${where}:\n  got  ${got?.slice(0, 600)}\n  want ${want?.slice(0, 600)}`);
  const send = (to: Release, key: string, name: string, body = "{}") =>
    to.observe(() => w.sendJson(to.actor, key, name, body));

  async function keep(release: Release, key: string): Promise<unknown> {
    const value = drawValue(release.root);
    expect(await send(release, key, release.keep, write(value, false)), write(value), "the body");
    for (const place of PLACES) expect(await send(release, key, place), write(value), `its own ${place}`);
    return value;
  }

  function judge(got: string | undefined, reader: Release, value: unknown, where: string): void {
    count(got === undefined ? "values that waited" : "values that were read");
    if (got === undefined && (reader === old || !sound)) return;
    try {
      expect(got, write(readAs((reader === old ? fresh : old).root, reader.root, value)), where);
    } catch (error) {
      if (!(error instanceof Unreadable)) throw error;
      expect(got, undefined, where);
    }
  }

  await w.allowParking();
  for (const [body, want] of spoil(old.root)) {
    expect(await send(old, "spoilt", old.keep, body), want, `the body ${body.slice(0, 300)}`);
    count("bodies");
  }
  await w.advance(HOUR);
  const value = await keep(old, "old");
  try {
    await w.deploy(fresh.actor);
  } catch (error) {
    if (!(error instanceof kh.DeclarationError)) throw error;
    assert(!sound, `it is refused: ${error.message}`);
    return count("releases that were refused");
  }
  count("releases that were admitted");
  judge(await fresh.observe(() => w.advance(HOUR)), fresh, value, "the timer");
  for (const place of PLACES) judge(await send(fresh, "old", place), fresh, value, `the ${place}`);

  // The old release comes back, and saves again all that it can read. The new one must then find it as it was.
  const saved: [string, string, unknown][] = [];
  for (const key of "abc") {
    const value = await keep(fresh, key);
    for (const place of PLACES) saved.push([key, place, value]);
  }
  await w.deploy(old.actor);
  for (const [key, place, value] of saved) judge(await send(old, key, place), old, value, `the ${place}, rolled back`);
  await w.deploy(fresh.actor);
  for (const [key, place, value] of saved) {
    const got = await send(fresh, key, place);
    if (got !== undefined || sound) expect(got, write(value), `the ${place}, rolled forward`);
  }
}

const [start = 1, pairs = 100] = process.argv.slice(2).map(Number);
let faults = 0;
for (let seed = start; seed < start + pairs; seed++) {
  state = 1 + ((seed * 1_234_567_891) % 2147483646);
  const first = drawObject(0);
  const [second, what] = edit(first);
  const old = new Release(first, "keep1");
  const w = await kh.World.start(old.actor);
  try {
    await play(w, old, new Release(second, "keep2"), what);
  } catch (error) {
    if (!(error instanceof AssertionError)) throw error;
    faults++;
    console.log(`seed ${seed}, ${what}, ${error.message}\n${write(first)}\n${write(second)}`);
  } finally {
    w.close();
  }
}
console.log(`${pairs} pairs, ${faults} with a fault: ${write(tally)}`);
process.exitCode = Number(faults > 0);
