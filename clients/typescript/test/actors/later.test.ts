// What a handler leaves for later.

import assert from "node:assert/strict";
import { createHash, randomBytes } from "node:crypto";
import { Writable } from "node:stream";
import { test, type TestContext } from "node:test";
import { gzip, gzipSync } from "node:zlib";

import * as kh from "keelhaul/actors";
import { z } from "zod";

type Way = (work: () => void) => unknown;

async function start(t: TestContext, ways: Way[]) {
  const box = kh.actor("box", z.object({ n: z.int().default(0) }));
  const add = box.on("add", { body: z.int() }, (t, way) => void ways[way]!(() => t.state.n++));
  const w = await kh.World.start(box);
  t.after(() => w.close());
  return { add: (way: number) => w.send(add, "a", way), count: async () => (await w.read(box, "a")).n };
}

test("what is left to the next tick is part of the turn", async (t) => {
  const sink = new Writable({ write: (_, __, done) => done() });
  const ways: Way[] = [
    (work) => process.nextTick(work),
    (work) => process.nextTick(() => process.nextTick((run: () => void) => run(), work)),
    (work) => sink.write("line", work),
    (work) => [gzipSync("a"), randomBytes(4), createHash("sha256").digest(), work()],
  ];
  const { add, count } = await start(t, ways);
  for (const way of ways.keys()) {
    await add(way);
    assert.equal(await count(), way + 1);
  }
});

test("a turn fails if its tick does, or if a callback cannot be run", async (t) => {
  const { nextTick } = process;
  const ways: Way[] = [
    (work) => [work(), process.nextTick(() => assert.fail("late"))],
    (work) => process.nextTick(() => setTimeout(work)),
    (work) => nextTick(work),
    (work) => gzip("a", work),
    (work) => randomBytes(4, work),
  ];
  const { add, count } = await start(t, ways);
  for (const way of ways.keys()) await assert.rejects(add(way), way ? /or awaits a callback/ : /late/, `way ${way}`);
  assert.equal(await count(), 0);
});

test("a turn that is over does nothing in the name of the next", async (t) => {
  const shop = kh.actor("shop", z.object({}));
  const prices = shop.collection("prices", z.int());
  let old: Parameters<typeof prices.get>[0];
  const keep = shop.on("keep", { body: z.object({}) }, (t) => void (old = t));
  const use = shop.on("use", { body: z.object({}) }, () => {
    for (const late of [() => prices.get(old, "tea"), () => prices.put(old, "tea", 6), () => old.end()]) {
      assert.throws(late, /the turn is over/);
    }
  });
  const w = await kh.World.start(shop);
  t.after(() => w.close());
  await w.send(keep, "a", {});
  await w.send(use, "b", {});
});
