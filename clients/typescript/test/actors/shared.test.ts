// Runs the cases that every language's library must pass, on the actors that they call for.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import * as kh from "keelhaul/actors";
import { z } from "zod";

import { parse } from "../../dist/json.js";

const MINUTE = 60_000;

const Add = z.object({ n: z.int().max(1000), then: z.enum(["", "refuse", "wait", "fail"]).default("") });
const Nothing = z.object({});
const keys = z.array(z.string()).default([]);
const Values = z.object({
  big: z.int64().default(0n),
  real: z.number().default(0),
  text: z.string().default("none"),
  maybe: z.int().nullable().default(null),
  names: z.record(z.string(), z.int()).default({}),
  any: z.unknown().default(null),
});

const jar = kh.actor("jar", z.object({ n: z.int().default(0), heard: keys }));
const safe = kh.actor("safe", Values);
const shelf = jar.collection("shelf", z.int());

function misbehave({ then }: z.output<typeof Add>, Wait: new (text: string) => Error): void {
  if (then) throw { refuse: new kh.Refuse("no"), wait: new Wait("later"), fail: new Error("broken") }[then];
}

const count = jar.on("count", { body: Add, internal: true }, (t, m) => {
  t.state.n += m.n * (t.beats || 1);
});

const add = jar.on("add", { body: Add, reply: z.int() }, (t, m) => {
  t.state.n += m.n;
  t.send(count, "total", m);
  misbehave(m, kh.NotYet);
  return t.state.n;
});

jar.on("drip", { body: Nothing }, (t) => t.setTimer("drip", { afterMs: MINUTE }, count, { n: 1 }, { everyMs: MINUTE }));
jar.on("plug", { body: Nothing }, (t) => t.cancelTimer("drip"));
jar.on("end", { body: Nothing }, (t) => t.end());

function word(answer: kh.Answer<number>): string {
  if (!answer.error) return String(answer.reply);
  const error: Error = answer.error;
  if (error instanceof kh.Unanswered) return error.why + (error.mayHaveActed ? ", perhaps done" : "");
  return error instanceof kh.Refusal ? `refused ${error.message}` : "timed out";
}

const heard = jar.onAnswer("heard", { body: Add, answer: z.int() }, (t, m, answer) => {
  t.state.heard.push(`${m.n}: ${word(answer)}`);
});

const doubling = kh.service("doubling", Add, z.int()).provide(async (_, request) => {
  misbehave(request, kh.NotSent);
  return 2 * request.n;
});

jar.on("ask", { body: Add }, (t, m) => t.ask(add, "other", m, { timeoutMs: MINUTE, then: heard(m) }));
jar.on("call", { body: Add }, (t, m) => t.call(doubling, m, { then: heard(m), attempts: 2 }));

jar.on("shelve", { body: z.object({ put: keys, delete: keys }), reply: z.array(z.string()) }, (t, m) => {
  for (const key of m.put) shelf.put(t, key, (shelf.get(t, key) ?? 0) + 1);
  for (const key of m.delete) shelf.delete(t, key);
  return [String(shelf.count(t)), ...shelf.scan(t, { limit: 3 }).map(([key, n]) => `${key}=${n}`)];
});

jar.index("n", { kind: "integer" }, (state) => state.n || null);

safe.on("swap", { body: Values, reply: Values }, (t, m) => {
  const before = t.state;
  t.state = m;
  return before;
});

const Euros = z.object({ euros: z.int().default(0) });
const Cents = z.object({ cents: z.int().default(0) });
const releases = { first: kh.actor("tab", Euros), renamed: kh.actor("tab", Cents), migrated: kh.actor("tab", Cents) };

releases.first.on("add", { body: Add, reply: z.int() }, (t, m) => (t.state.euros += m.n));
for (const tab of [releases.renamed, releases.migrated]) {
  tab.on("add", { body: Add, reply: z.int() }, (t, m) => (t.state.cents += m.n));
}
releases.migrated.migrate(1, Euros, (old) => ({ cents: 100 * old.euros }));

/** Its actor keeps what it is sent, and answers a touch with its state. */
function addRelease(name: string, fields: Record<string, z.ZodType>): void {
  const State = z.object(fields);
  const tab = kh.actor("tab", State);
  tab.on(`keep_${name}`, { body: State }, (t, m) => void (t.state = m));
  tab.on(`touch_${name}`, { body: Nothing, reply: State }, (t) => t.state);
  Object.assign(releases, { [name]: tab });
}

const [whole, rate, fees] = [z.int().default(0), z.number().default(0), z.array(z.int())];
addRelease("set", { fees: fees.refine((all) => new Set(all).size === all.length).default([]) });
addRelease("list", { fees: fees.default([]) });
addRelease("euros", { owed: whole, currency: z.string().default("EUR") });
addRelease("dollars", { owed: whole, currency: z.string().default("USD") });
addRelease("tidy", { owed: whole }); // zod has no serializers
addRelease("tidy_points", { owed: whole, points: whole });
addRelease("tidy_debt", { debt: whole, points: whole });
addRelease("bare", { owed: whole });
addRelease("rate", { owed: whole, rate });
addRelease("dropped", { owed: whole, rate: kh.dropped });
addRelease("returned", { owed: whole, rate, more: whole });

class InsuredCargo {
  id = "c";
  cents = 900;
}

const time = z.iso.datetime({ offset: true });
const cargo = z.array(z.object({ id: z.string() })).default([]);
const Voyage = z.object({ stops: keys, times: z.array(time).default([]), cargo });
const Stop = z.object({ port: z.string(), at: time, then: z.enum(["", "misspell", "subclass"]).default("") });
const ship = kh.actor("ship", Voyage);

ship.on("stop", { body: Stop, reply: Voyage }, (t, m) => {
  t.state.stops.push(m.port);
  t.state.times.push(m.at);
  if (m.then === "misspell") Object.assign(t.state, { stop: m.port });
  if (m.then === "subclass") t.state.cargo.push(new InsuredCargo());
  return t.state;
});

ship.index("last", { kind: "text" }, (state) => state.stops.sort().pop() ?? null);
ship.index("stops", { kind: "integer" }, (state) => state.stops.length);

const ERRORS = { refused: kh.Refusal, not_yet: kh.NotYet, failed: kh.TurnFailed, rejected: kh.DeclarationError };

type Step = Record<string, any>;

async function take(w: kh.World, types: Record<string, kh.Actor<any>>, step: Step): Promise<unknown> {
  const [verb, subject] = Object.entries(step)[0]!;
  if (verb === "advance" || verb === "outage") return w[verb](subject * 1000);
  if (verb === "deploy") {
    const tab = releases[subject as keyof typeof releases];
    await w.deploy(jar, safe, ship, doubling, tab);
    return (types.tab = tab);
  }
  const [name, key, message] = subject.split("/");
  if (verb === "send") return w.sendJson(types[name]!, key, message, step.body);
  if (verb === "find") return w.find(types[name]!, key, step.where);
  return w[verb as "read" | "delay" | "deliver"](types[name]!, key);
}

const cases = parse(readFileSync(new URL("../../../testdata/actor_cases.json", import.meta.url), "utf8"));

for (const [name, steps] of Object.entries(cases as Record<string, Step[]>)) {
  test(name, async (t) => {
    const w = await kh.World.start(jar, safe, ship, doubling);
    t.after(() => w.close());
    const types = { jar, safe, ship };
    for (const step of steps) {
      const [word, Class] = Object.entries(ERRORS).find(([word]) => word in step) ?? [];
      if (word && Class) {
        await assert.rejects(take(w, types, step), (error: Error) => {
          assert.ok(error instanceof Class && error.message.includes(step[word]), `${step[word]}: ${error}`);
          return true;
        });
      } else {
        const got = await take(w, types, step);
        if ("gives" in step) assert.deepEqual(got, step.gives);
      }
    }
  });
}
