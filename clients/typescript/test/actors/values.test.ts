// Where zod or JavaScript would lose a value in silence.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";

import * as kh from "keelhaul/actors";
import { z } from "zod";

const Nothing = z.object({});

async function start(t: TestContext, ...parts: Parameters<typeof kh.serve>): Promise<kh.World> {
  const w = await kh.World.start(...parts);
  t.after(() => w.close());
  return w;
}

test("a schema that could lose a value does not start, and says where and why", async () => {
  const Tree = z.object({
    get children() {
      return z.array(Tree);
    },
  });
  const refused: [z.ZodType, RegExp][] = [
    [z.string().optional(), /is optional/],
    [z.string().nullish(), /is optional/],
    [z.union([z.string(), z.int()]), /is a union/],
    [z.discriminatedUnion("k", [z.object({ k: z.literal("a") })]), /is a union/],
    [z.tuple([z.int()]), /is a tuple/],
    [z.date(), /is a Date/],
    [z.map(z.string(), z.int()), /is a Map/],
    [z.set(z.string()), /is a Set/],
    [z.json(), /is lazy/],
    [Tree, /children\[\] contains itself/],
    [z.string().transform((s) => s.length), /is transformed/],
    [z.preprocess(String, z.string()), /is transformed/],
    [z.string().trim(), /may change its value/],
    [z.email().toLowerCase(), /may change its value/],
    [z.url({ normalize: true }), /may change its value/],
    [z.string().refine(async () => true), /an async check/],
    [z.coerce.number(), /is coerced/],
    [z.int().catch(0), /passes over/],
    [z.looseObject({}), /takes fields that it does not declare/],
    [z.record(z.int(), z.int()), /keys that are not strings/],
    [z.record(z.enum(["a"]), z.int().default(1)), /fixed keys with a default/],
    [z.literal(["a", 1]), /several types/],
    [z.uint64(), /is unsigned/],
    [z.instanceof(URL), /"custom"/],
    [z.string().default(() => crypto.randomUUID()), /a function makes/],
    [z.string().default(() => new Date().toDateString()), /a function makes/],
    [z.int().min(1).default(0), /a default that does not fit/],
    [z.int().nullable().default(5), /its default must be null/],
    [z.object({ "a,b": z.int() }), /a name that cannot be stored/],
  ];
  for (const [field, why] of refused) {
    const declare = async () => {
      const box = kh.actor("box", Nothing);
      box.on("put", { body: z.object({ field }) }, () => {});
      (await kh.World.start(box)).close();
    };
    await assert.rejects(declare, { name: "DeclarationError", message: new RegExp(`\\.field.*${why.source}`) });
  }
});

test("what would not come back is not saved", async (t) => {
  const State = z.object({
    n: z.int().default(1),
    real: z.number().default(0),
    text: z.string().max(5).default(""),
    list: z.array(z.int()).default(() => []),
    inner: z.object({ n: z.int().default(0) }).prefault({}),
    any: z.unknown().default(null),
  });
  class Inner {
    n = 1;
  }
  const changes: [object, RegExp][] = [
    [{ extra: 1 }, /has the field "extra", which its schema does not declare/],
    [{ inner: { n: 1, N: 2 } }, /"inner" has the field "N"/],
    [{ inner: new Inner() }, /not an instance of Inner/],
    [{ n: undefined }, /"n" takes an integer within 2\^53, not undefined/],
    [{ n: 2 ** 53 }, /"n" takes an integer within 2\^53/],
    [{ n: 0.5 }, /"n" takes an integer/],
    [{ real: NaN }, /not NaN/],
    [{ text: "😀".slice(0, 1) }, /half of a surrogate pair/],
    [{ text: "too long" }, /"text" is not valid/],
    [{ list: new Array(2) }, /"list\[\]" takes an integer/],
    [{ list: Object.assign([], { [-1]: 1 }) }, /an array with other keys/],
    [{ any: new Map([[1, 2]]) }, /an instance of Map/],
    [{ any: [new Date()] }, /an instance of Date/],
    [{ any: { a: undefined } }, /not undefined/],
    [{ any: Object.create(Object.assign(Object.create(null), { a: 1 })) }, /takes a plain object/],
    [{ any: 1n }, /a small bigint/],
  ];
  const box = kh.actor("box", State);
  const change = box.on("change", { body: z.int() }, (t, i) => void Object.assign(t.state, changes[i]![0]));
  const w = await start(t, box);
  for (const [i, [, message]] of changes.entries()) {
    await assert.rejects(w.send(change, "a", i), { name: "TurnFailed", message });
  }
  assert.deepEqual(await w.read(box, "a"), State.parse({}));
});

test("an integer beyond 2^53 is never rounded, and waits for a release that can read it", async (t) => {
  const wide = kh.actor("box", z.object({ n: z.int64().default(0n) }));
  const narrow = kh.actor("box", z.object({ n: z.int().default(0) }));
  const set = wide.on("set", { body: z.int64() }, (t, n) => void (t.state.n = n));
  narrow.on("set", { body: z.int() }, () => {});
  const w = await start(t, wide);
  await w.send(set, "a", 2n ** 53n + 1n);
  await w.deploy(narrow);
  await assert.rejects(w.sendJson(narrow, "a", "set", "1"), /the state of "box".*"n" is beyond 2\^53/);
  await assert.rejects(w.sendJson(narrow, "b", "set", "9007199254740993"), /message "set".*is beyond 2\^53/);
  await w.deploy(wide);
  assert.deepEqual(await w.read(wide, "a"), { n: 2n ** 53n + 1n });
});

test("a number in any JSON comes back as the same, or is rejected", async (t) => {
  const box = kh.actor("box", Nothing);
  box.on("echo", { body: z.object({ any: z.unknown() }), reply: z.unknown() }, (_, m) => m.any);
  const w = await start(t, box);
  const echo = (json: string) => w.sendJson(box, "a", "echo", `{"any": ["\\"", {"n": ${json}}]}`);
  for (const json of ["0.1", "-0.0", "0e999", "1.1000000000000000000", "0.30000000000000004", "1E+300", "5e-324"]) {
    assert.deepEqual(await echo(json), ['"', { n: Number(json) }]);
  }
  assert.deepEqual(await echo("-12345678901234567890123"), ['"', { n: -12345678901234567890123n }]);
  assert.deepEqual(await echo('"0.12345678901234567890"'), ['"', { n: "0.12345678901234567890" }]);
  for (const json of ["0.12345678901234567890", "9007199254740993.0", "9007199254740993e0", "1e400", "-1e-400"]) {
    await assert.rejects(echo(json), /a number that a float would round/, json);
  }
});

test("an index that changes the state changes only its own copy", async (t) => {
  const box = kh.actor("box", z.object({ queue: z.array(z.string()).default([]) }));
  box.index("least", { kind: "text" }, (state) => state.queue.sort()[0] ?? null);
  box.index("first", { kind: "text" }, (state) => state.queue[0] ?? null);
  const join = box.on("join", { body: z.string() }, (t, name) => void t.state.queue.push(name));
  const w = await start(t, box);
  for (const name of "cab") await w.send(join, "q", name);
  assert.deepEqual(await w.read(box, "q"), { queue: ["c", "a", "b"] });
  assert.deepEqual(await w.find(box, "first", { eq: "c" }), ["q"]);
});

test("zod changes no value, and a record has no inherited keys", async (t) => {
  const State = z.object({
    zero: z.number().default(0),
    time: z.iso.datetime({ offset: true }).default("2000-01-01T00:00:00Z"),
    url: z.url().default("http://a/"),
    seen: z.record(z.string(), z.int()).default({}),
  });
  const given = { zero: -0, time: "2030-01-31T08:00:00.123456789+05:30", url: "HTTP://B" };
  const box = kh.actor("box", State);
  const see = box.on("see", { body: z.string() }, (t, key) => {
    Object.assign(t.state, given);
    t.state.seen[key] = (t.state.seen[key] ?? 0) + 1;
  });
  const w = await start(t, box);
  for (const key of ["toString", "__proto__", "constructor", "__proto__"]) await w.send(see, "a", key);
  const { seen, ...rest } = await w.read(box, "a");
  assert.deepEqual(rest, given);
  assert.deepEqual(Object.entries(seen).flat(), ["__proto__", 2, "constructor", 1, "toString", 1]);
});

test("no value gets past a check because zod has judged another", async (t) => {
  const box = kh.actor("box", Nothing);
  box.on("record", { body: z.record(z.string(), z.int().positive()) }, () => {});
  box.on("refined", { body: z.array(z.record(z.string(), z.int())).refine(() => true) }, () => {});
  box.on("url", { body: z.url() }, () => {});
  box.on("any", { body: z.unknown(), reply: z.unknown() }, (_, m) => m);
  const w = await start(t, box);
  await assert.rejects(w.sendJson(box, "a", "record", '{"__proto__": -5}'), /not valid at the key __proto__/);
  await assert.rejects(w.sendJson(box, "a", "refined", '[{"__proto__": 5}]'), /its refinement would not see/);
  await assert.rejects(w.sendJson(box, "a", "url", '" http://a/ "'), /white space/);
  assert.deepEqual(await w.sendJson(box, "a", "any", '{"__proto__": -5}'), JSON.parse('{"__proto__": -5}'));
});

test("a turn that puts work off fails, since that would never be done", async (t) => {
  const ways: ((work: () => void) => unknown)[] = [
    async (work) => {
      await null;
      work();
    },
    setTimeout,
    setImmediate,
    queueMicrotask,
  ];
  const box = kh.actor("box", z.object({ n: z.int().default(0) }));
  const add = box.on("add", { body: z.int() }, (t, way) => void ways[way]!(() => t.state.n++));
  const log = box.on("log", { body: Nothing }, () => console.error("a handler may log"));
  const w = await start(t, box);
  for (const way of ways.keys()) await assert.rejects(w.send(add, "a", way), /made a promise or a timer/);
  await w.send(log, "a", {});
});

test("a field is dropped only if it is declared so", async (t) => {
  const name = z.string().default("");
  const before = kh.actor("box", z.object({ name, fax: name }));
  const after = kh.actor("box", z.object({ name, fax: kh.dropped }));
  const without = kh.actor("box", z.object({ name }));
  const fill = before.on("fill", { body: Nothing }, (t) => void (t.state = { name: "a", fax: "1" }));
  for (const box of [after, without]) (box as kh.Actor<any>).on("fill", { body: Nothing }, () => {});
  const w = await start(t, before);
  await w.send(fill, "a", {});
  await assert.rejects(w.deploy(without), kh.DeclarationError);
  await w.deploy(after);
  await w.send(fill, "a", {});
  assert.deepEqual(await w.read(after, "a"), { name: "a", fax: null });
});

test("a handler cannot wait, and the compiler checks what it sends", async (t) => {
  const box = kh.actor("box", Nothing);
  // @ts-expect-error
  assert.throws(() => box.on("wait", { body: Nothing }, async () => {}), /must be a plain function/);
  // @ts-expect-error
  const sly = box.on("sly", { body: Nothing }, () => Promise.reject(new Error("late")));
  const size = box.on("size", { body: z.object({ of: z.string() }), reply: z.int() }, (_, m) => m.of.length);
  const heard = box.onAnswer("heard", { body: Nothing, answer: z.string() }, () => {});
  const wrong = box.on("wrong", { body: Nothing }, (t) => {
    // @ts-expect-error
    t.send(size, "b", { OF: "x" });
    // @ts-expect-error
    t.ask(size, "b", { of: "x" }, { timeoutMs: 1, then: heard({}) });
  });
  const w = await start(t, box);
  await assert.rejects(w.send(sly, "a", {}), /returned a promise/);
  await assert.rejects(w.send(wrong, "a", {}), /has the field "OF"/);
});

// A chained step starts from what the worker wrote, and any other from what the node did, which is sorted.
test("a record has one order however busy its actor is", () => {
  const { state } = kh.actor("box", z.record(z.string(), z.int()));
  assert.deepEqual(Object.keys(state.load('{"b":1,"a":2}')), ["a", "b"]);
});
