// Puts generated values of generated schemas through a state, an item, a timer and a reply. SCHEMAS says how many.

import assert from "node:assert/strict";
import { test } from "node:test";

import * as kh from "keelhaul/actors";
import { z } from "zod";

let seed = 1;
const below = (n: number) => (seed = (seed * 48271) % 2147483647) % n;
const pick = <T>(choices: T[]) => choices[below(choices.length)]!;
const some = <T>(make: () => T) => Array.from({ length: below(4) }, make);

const TEXTS = ["", "a", "A", "10", "9", "\0\t\n", '"\\', "\\u0041", "😀", "\uffff", "\u2028", ":9007199254740993", "<"];
const KEYS = [...TEXTS, "__proto__", "constructor", "toJSON"];
const NAMES = ["a", "A", "note", "NOTE", "0", "é", "$ref", "a.b", "then", "length", "type", "default"];
const FLOATS = [0, -0, 1, 0.1, -1e-7, 5e-324, 2 ** 53, 2 ** 63, 1e20, 1e21, 123456789012345680000, Number.MAX_VALUE];
const BIGINTS = [0n, -1n, 2n ** 53n + 1n, 2n ** 63n - 1n, -(2n ** 63n)];

interface Kind {
  schema: z.ZodType;
  value(): unknown;
  nullable?: boolean;
}

const among = (schema: z.ZodType, values: unknown[]): Kind => ({ schema, value: () => pick(values) });

const LEAVES: Kind[] = [
  among(z.boolean(), [true, false]),
  among(z.string(), TEXTS),
  among(z.enum(["", "x"]), ["", "x"]),
  among(z.literal([0, 7]), [0, 7]),
  among(z.number(), FLOATS),
  among(z.int(), [0, -1, Number.MAX_SAFE_INTEGER, Number.MIN_SAFE_INTEGER]),
  among(z.int64(), BIGINTS),
  among(z.iso.datetime({ offset: true }), ["2030-01-31T08:00:00Z", "0001-01-01T00:00:00.000000001-11:30"]),
  { ...among(z.unknown(), [null, TEXTS, FLOATS, 2n ** 70n, { a: { "": [] } }, false]), nullable: true },
];

function objectKind(depth: number): Kind {
  const fields = [...new Map(some((): [string, Kind] => [pick(NAMES), kind(depth - 1)]))];
  const withDefault = (k: Kind) => (below(2) ? k.schema : k.schema.default(k.nullable ? null : k.value()));
  return {
    schema: z.object(Object.fromEntries(fields.map(([name, k]) => [name, withDefault(k)]))),
    value: () => Object.fromEntries(fields.map(([name, k]) => [name, k.value()])),
  };
}

function kind(depth: number): Kind {
  const form = depth > 0 ? below(6) : 5;
  if (form === 5) return pick(LEAVES);
  if (form >= 3) return objectKind(depth);
  const { schema, value } = kind(depth - 1);
  if (form === 0) return { schema: z.array(schema), value: () => some(value) };
  if (form === 1) return { schema: schema.nullable(), value: () => (below(3) ? value() : null), nullable: true };
  return { schema: z.record(z.string(), schema), value: () => Object.fromEntries(some(() => [pick(KEYS), value()])) };
}

/** Leaves out what is not kept: prototypes, and the order of keys. */
function contents(value: unknown): unknown {
  if (typeof value !== "object" || value === null) return value;
  if (Array.isArray(value)) return value.map(contents);
  return new Map(Object.entries(value).map(([key, part]) => [key, contents(part)]));
}

test("generated values come back as they went in", async () => {
  for (let round = 0; round < Number(process.env.SCHEMAS ?? 100); round++) {
    const { schema, value } = kind(3);
    const Values = z.array(schema);
    const box = kh.actor("box", z.object({ kept: Values.default([]) }));
    const items = box.collection("items", Values);
    const later = box.on("later", { body: Values }, (t, m) => void t.state.kept.push(...m));
    const keep = box.on("keep", { body: Values }, (t, m) => {
      t.state.kept = m;
      items.put(t, "k", m);
      t.setTimer("later", { afterMs: 1 }, later, m);
    });
    const show = box.on("show", { body: z.object({}), reply: Values }, (t) => [...t.state.kept, ...items.get(t, "k")!]);
    const w = await kh.World.start(box);
    try {
      const values = Array.from({ length: 5 }, value);
      await w.send(keep, "a", values);
      await w.advance(1);
      const want = [...values, ...values, ...values];
      assert.deepEqual(contents(await w.send(show, "a", {})), contents(want));
    } catch (cause) {
      throw new Error(`in round ${round}, with ${JSON.stringify(box.state.schema)}`, { cause });
    } finally {
      w.close();
    }
  }
});
