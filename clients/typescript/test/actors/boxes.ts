// The worker of test/workers/mixed. It misbehaves on request, and in the way that the file which $FLAW names says.

import { existsSync, readFileSync, writeFileSync } from "node:fs";
import { setTimeout } from "node:timers/promises";

import * as kh from "keelhaul/actors";
import { z } from "zod";

const flaw = existsSync(process.env.FLAW!) ? readFileSync(process.env.FLAW!, "utf8") : "";
if (flaw === "import") throw new Error("a library is missing");

const Pack = z.object({ goods: z.array(z.string()) });
const Packed = z.object({ goods: z.int() });
const Cents = z.object({ cents: z.int().default(0) });
const Trouble = z.object({ how: z.string() });

const box = kh.actor("box", z.object({ goods: z.array(z.string()).default([]), heard: z.array(z.int()).default([]) }));
const log = box.collection("log", z.string());
const charge = kh.message("account", "charge", Cents.extend({ shipment: z.string() }));
const creditCheck = kh.question("account", "credit_check", Cents, Cents);
const payments = kh.service("payments", Cents.extend({ account: z.string() }), Cents); // Go provides it
// Go calls it.
const counting = kh.service("counting", Pack, Packed).provide((_, { goods }) => ({ goods: goods.length }));
const leaked: Buffer[] = [];

// The first attempt at each call never ends, and ignores its signal.
const tried = new Set<string>();
const doubling = kh.service("doubling", Cents, Cents).provide(
  async (key, { cents }) => {
    if (!tried.has(key)) await new Promise(() => tried.add(key));
    return setTimeout(1, { cents: 2 * cents });
  },
  { timeoutMs: 2000 },
);

const spinning = kh.service("spinning", Cents, Cents).provide(() => {
  writeFileSync(`${process.env.FLAW}.spinning`, String(process.pid));
  for (;;);
});

if (flaw === "stub") kh.message("account", "charge", z.object({ CENTS: z.int() }));
if (flaw === "union") box.collection("either", z.union([z.int(), z.string()]));

box.index("goods", { kind: "integer" }, (state) => state.goods.length);

if (flaw !== "no pack") {
  box.on("pack", { body: Pack, reply: Packed }, (t, m) => ({ goods: t.state.goods.push(...m.goods) }));
}

box.on("note", { body: Trouble, reply: z.int() }, (t, m) => {
  log.put(t, String(log.count(t)).padStart(4, "0"), m.how);
  return log.count(t);
});

const heard = box.onAnswer("heard", { body: Cents, answer: Cents }, (t, _, answer) => {
  if (answer.error) throw answer.error;
  t.state.heard = [...t.state.heard, answer.reply.cents].sort((a, b) => a - b);
});

box.on("bill", { body: Cents }, (t, m) => {
  t.send(charge, "acme", { shipment: t.key, cents: m.cents });
  t.ask(creditCheck, "acme", m, { timeoutMs: 60_000, then: heard(m) });
  t.call(payments, { account: "acme", cents: m.cents }, { then: heard(m) });
  t.call(doubling, m, { then: heard(m) });
});

function sleep(ms: number): void {
  Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, ms);
}

box.on("trouble", { body: Trouble, reply: z.int() }, (t, { how }) => {
  if (how === "exit") process.exit(3);
  while (how === "hang");
  while (how === "gorge") {
    leaked.push(Buffer.alloc(16 << 20, 1));
    sleep(10);
  }
  if (how === "leak") leaked.push(Buffer.alloc(128 << 20, 1));
  if (how === "raise") throw new RangeError(`no ${how}\n    at no raise`);
  if (how === "shout") console.log(`${"a".repeat(4 << 20)}\nthat is all`);
  if (how === "spin") t.call(spinning, {}, { then: heard({}) });
  return process.pid;
});

kh.serve(box, doubling, counting, spinning);
