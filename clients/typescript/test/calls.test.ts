// The rules that hold for every call, each over a table of them.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { createHash } from "node:crypto";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { gzipSync } from "node:zlib";
import { type CallOptions, Client, type Fetch, Unavailable, Unknown } from "keelhaul";
import { Reach } from "../dist/chain.js";

const historyHeader = "Keelhaul-Seen-History";
const ack = { status: 200, position: 1, token: 1, duplicate: false, reply: null };
const problem = (status: number, code: string, more = {}) => ({ status, code, detail: "", ...more });

/** Nodes that apply whatever is sent, unless a test says otherwise. */
class Cluster {
  readonly applied: string[] = [];
  readonly urls: URL[] = [];
  history = "1";
  heeded = historyHeader;
  silent = (_: URL) => false;
  judge = (_id: string): { status: number } => ack;
  document: object = { id_from: "/id", key_from: "/key", actors: [], items: [], turns: [], cursor: "", count: 0 };

  client = (...urls: string[]) => new Client({ urls: urls.length ? urls : ["http://n1"], fetch: this.#fetch });

  #fetch: Fetch = async (address, { headers, body, signal }) => {
    const url = new URL(address);
    this.urls.push(url);
    await sleep(this.silent(url) ? 600_000 : 1, null, { signal });
    const take = (id: string) => {
      const recovered = (headers[this.heeded] ?? this.history) !== this.history;
      const result = recovered ? problem(421, "wrong_cluster") : this.judge(id);
      if (result === ack && !this.applied.includes(id)) this.applied.push(id);
      return result;
    };
    if (url.pathname === "/v1/batch") {
      return Response.json({ results: JSON.parse(body!).sends.map(({ id }: { id: string }) => take(id)) });
    }
    const result = headers["Idempotency-Key"] ? take(headers["Idempotency-Key"]) : { status: 200, ...this.document };
    return Response.json(result, { status: result.status, headers: { [historyHeader]: this.history } });
  };
}

const event = (id: string) => ({ id, key: "k" });
/** No pointers could make it the same as another event. */
const unrelated = { id: "z", key: "other" };
const sends: Record<string, (client: Client, id: string, options?: CallOptions) => Promise<unknown>> = {
  send: (client, id, options) => client.actor("t", "k").send("m", event(id), { id, ...options }),
  erase: (client, id, options) => client.actor("t", "k").erase({ id, ...options }),
  webhook: (client, id, options) => client.webhook("t", "m").send(event(id), options),
  gzipped: (client, id, options) => client.webhook("t", "other").send(gzipSync(JSON.stringify(event(id))), options),
};

/** Each takes a text as one of its arguments. */
const reads: Record<string, (client: Client, text: string, options?: CallOptions) => Promise<unknown>> = {
  read: (client, text, options) => client.actor("t", text).read(options),
  pending: (client, text, options) => client.actor(text, "k").pending(options),
  items: (client, text, options) => client.actor("t", "k").items(text, options).next(),
  history: (client, text, options) => client.actor("t", text).history(options).next(),
  watch: (client, text, options) => client.actor("t", text).watch(options).next(),
  list: (client, text, options) => client.list(text, options).next(),
  prefix: (client, text, options) => client.list("t", { prefix: text, ...options }).next(),
  find: (client, text, options) => client.find("t", text, {}, options).count(),
  bound: (client, text, options) => client.find("t", "i", { gt: text }, options).count(),
  lookUp: (client, text, options) => client.webhook("t", text).send(event("a"), options),
};

test("every kind of send is applied in the order of the calls", async () => {
  for (const [firstName, first] of Object.entries(sends)) {
    for (const [secondName, second] of Object.entries(sends)) {
      const cluster = new Cluster();
      const client = cluster.client();
      for (const [a, b] of ["ab", "cd"]) await Promise.all([first(client, a!), second(client, b!)]);
      assert.equal(cluster.applied.join(""), "abcd", `${firstName}, then ${secondName}`);
    }
  }
});

test("a new webhook has the pointers of the latest deploy", async () => {
  const cluster = new Cluster();
  const client = cluster.client();
  for (const id_from of ["/old", "/new"]) {
    cluster.document = { id_from, key_from: "/key" };
    await client.webhook("t", "m").send({ old: "a", new: "b", key: "k" });
  }
  assert.deepEqual(cluster.applied, ["a", "b"]);
});

test("new webhooks are looked up side by side", async () => {
  const [cluster, leave] = [new Cluster(), new AbortController()];
  const client = cluster.client();
  cluster.silent = () => true;
  const calls = Promise.allSettled([..."ab"].map((id) => sends["webhook"]!(client, id, { signal: leave.signal })));
  await sleep(50);
  leave.abort();
  await calls;
  assert.ok(cluster.urls.filter(({ pathname }) => pathname.startsWith("/v1/webhooks/")).length >= 2);
});

test("a webhook's first calls share one look-up", async () => {
  const cluster = new Cluster();
  const hook = cluster.client().webhook("t", "m");
  await Promise.all([..."abcd"].map((id) => hook.send(event(id))));
  assert.equal(cluster.applied.join(""), "abcd");
  assert.equal(cluster.urls.filter(({ pathname }) => pathname.startsWith("/v1/webhooks/")).length, 1);
});

test("every kind of repeat shares the doubt", async () => {
  for (const first of Object.values(sends)) {
    for (const [name, repeat] of Object.entries(sends)) {
      const [cluster, leave] = [new Cluster(), new AbortController()];
      const client = cluster.client();
      cluster.judge = () => (leave.abort(), problem(503, "unavailable"));
      await assert.rejects(first(client, "a", { signal: leave.signal }), Unknown);
      cluster.silent = () => true;
      await assert.rejects(repeat(client, "a", { timeoutMs: 10 }), { name: "Unknown", id: "a" }, name);
      if (["send", "erase"].includes(name)) await assert.rejects(repeat(client, "b", { timeoutMs: 10 }), Unavailable, name);
      await assert.rejects(client.webhook("t", "m").send(unrelated, { timeoutMs: 10 }), Unavailable, name);
    }
  }
});

test("a webhook that gives up before its body is read is judged by that body", async () => {
  const [cluster, leave] = [new Cluster(), new AbortController()];
  const client = cluster.client();
  cluster.silent = () => true;
  const patient = client.webhook("t", "other").send(event("a"), { signal: leave.signal }).catch(() => {});
  const told = (body: object) =>
    client.webhook("t", "other").send(gzipSync(JSON.stringify(body)), { signal: AbortSignal.abort() }).catch((error) => error.name);
  const answers = [await told(unrelated), await told(event("a"))];
  leave.abort();
  await patient;
  assert.deepEqual(answers, ["AbortError", "Unknown"]);
  cluster.silent = () => false;
  await sends["send"]!(client, "c");
  assert.deepEqual(cluster.applied, ["a", "c"]);
});

test("a webhook that gives up unread is judged by the calls of that moment", async () => {
  for (const [twinComesFirst, answer] of [[true, "Unknown"], [false, "AbortError"]] as const) {
    const [cluster, leave] = [new Cluster(), new AbortController()];
    const client = cluster.client();
    cluster.silent = () => true;
    const hook = client.webhook("t", "other");
    const send = (body: object, signal: AbortSignal) => hook.send(body, { signal }).catch((error) => error.name);
    const holder = send(unrelated, leave.signal);
    const twinLeaves = new AbortController();
    const twin = () => send(event("a"), twinLeaves.signal);
    const early = twinComesFirst && twin();
    const told = send(gzipSync(JSON.stringify(event("a"))), AbortSignal.abort());
    const late = twinComesFirst || twin();
    assert.equal(await told, answer);
    twinLeaves.abort();
    leave.abort();
    await Promise.all([holder, early, late]);
  }
});

test("a webhook does not deny an event that a call in another spelling may apply", async () => {
  const [unknown, denied] = ["Unknown", "AbortError"];
  const spellings: [body: string, beforeLookUp: string, after: string][] = [
    ['{"id": "a", "key": "k", "n": 5}', unknown, unknown],
    ['{"n":5.0,"key":"\\u006b","id":"a"}', unknown, unknown],
    ['{"id":"a","key":"k","n":5,"new":[0,"",null,false]}', unknown, unknown],
    ['{"id":"a","key":"k","n":5,"attempt":2}', unknown, unknown],
    ['{"id":"a","key":"k","n":6}', unknown, unknown],
    ['{"id":"b","key":"other","n":6}', denied, denied],
    ['{"id":"b","key":"k","n":5}', "", denied], // before the look-up, "n" may be the id
    ['{"id":"a","key":"other","n":5}', "", denied],
  ];
  for (const [body, beforeLookUp, after] of spellings) {
    for (const [when, answer] of Object.entries({ beforeLookUp, after, addressed: unknown })) {
      for (const repeat of answer ? [Buffer.from(body), JSON.parse(body)] : []) {
        const [cluster, leave] = [new Cluster(), new AbortController()];
        const client = cluster.client();
        const [hook, to] = [client.webhook("t", "m"), when === "addressed" ? event("a") : {}];
        if (when === "after") await hook.send(event("x"));
        const calls = [hook.send({ ...event("a"), n: 5 }, to), hook.send(repeat, { ...to, signal: leave.signal }).catch((error) => error.name)];
        leave.abort();
        assert.equal((await Promise.all(calls))[1], answer, `${when}: ${body}`);
        await sends["send"]!(client, "c");
        assert.deepEqual(cluster.applied.filter((id) => id !== "x"), ["a", "c"]);
      }
    }
  }
});

test("a backlog of webhooks is aborted within a small heap", () => {
  const program = `
    const { Client } = await import("keelhaul");
    const hook = new Client({ urls: ["http://n1"], fetch: () => new Promise(() => {}) }).webhook("t", "m");
    const signal = AbortSignal.abort();
    const sends = Array.from({ length: 7000 }, (_, i) => hook.send(Buffer.from("{}"), { key: "k" + i, id: "1", signal }).catch((e) => e.name));
    console.log(...new Set(await Promise.all(sends)));
    process.exit(0);`;
  const said = execFileSync(process.execPath, ["--max-old-space-size=160", "--input-type=module", "-e", program], { cwd: new URL(".", import.meta.url) });
  assert.equal(String(said), "AbortError\n");
});

test("a message keeps its place once a repeat is told Unknown", async () => {
  const [cluster, leave] = [new Cluster(), new AbortController()];
  const client = cluster.client();
  cluster.judge = () => (setImmediate(() => setTimeout(() => leave.abort(), 5)), problem(429, "overloaded"));
  const calls = await Promise.allSettled([1, 2].map(() => sends["send"]!(client, "a", { signal: leave.signal })));
  assert.ok(calls[1]!.status === "rejected" && calls[1]!.reason instanceof Unknown);
  cluster.judge = () => ack;
  await sends["send"]!(client, "b");
  assert.deepEqual(cluster.applied, ["a", "b"]);
});

test("a message keeps its place though all its calls give up before an attempt", async () => {
  const kinds = ["send", "webhook"];
  for (const [ahead, first, repeat] of kinds.flatMap((a) => kinds.flatMap((b) => kinds.map((c) => [a, b, c] as const)))) {
    const [cluster, leave] = [new Cluster(), new AbortController()];
    const client = cluster.client();
    cluster.silent = ({ pathname }) => pathname.startsWith(ahead === "webhook" ? "/v1/webhooks/" : "/v1/actors/");
    const head = sends[ahead]!(client, "x", { signal: leave.signal }).catch(() => {});
    const calls = await Promise.allSettled([first, repeat].map((kind) => sends[kind]!(client, "a", { timeoutMs: 30 })));
    assert.ok(calls.some((call) => call.status === "rejected" && call.reason instanceof Unknown), `${[ahead, first, repeat]}`);
    leave.abort();
    await head;
    cluster.silent = () => false;
    await sends["send"]!(client, "b");
    assert.deepEqual(cluster.applied.filter((id) => id !== "x"), ["a", "b"], `${[ahead, first, repeat]}`);
  }
});

test("a webhook does not deny an event that an equal call may apply", async () => {
  for (const kind of ["webhook", "gzipped"]) {
    const [cluster, leave] = [new Cluster(), new AbortController()];
    const client = cluster.client();
    cluster.silent = () => true;
    const patient = sends[kind]!(client, "a", { signal: leave.signal }).catch((error) => error);
    await assert.rejects(sends[kind]!(client, "a", { timeoutMs: 10 }), Unknown);
    await assert.rejects(sends["send"]!(client, "a", { timeoutMs: 10 }), Unknown);
    await assert.rejects(client.webhook("t", "m").send(unrelated, { timeoutMs: 10 }), Unavailable);
    leave.abort();
    const told = await patient;
    assert.ok(told instanceof Unknown);
    cluster.silent = () => false;
    await client.webhook("t", "m").send(event("a"), { id: told.id });
    assert.deepEqual(cluster.applied, ["a"]);
  }
});

test("a kept webhook calls no sound event invalid after a deploy", async () => {
  const cluster = new Cluster();
  const client = cluster.client();
  const hook = client.webhook("t", "m");
  const detail = 'the message takes its id from /new in its body, but it was sent with "old"';
  cluster.judge = (id) => (id === "old" ? problem(400, "invalid", { detail }) : id === "bad" ? problem(400, "invalid") : ack);
  await hook.send(event("a"));
  cluster.document = { id_from: "/new", key_from: "/key" };
  await hook.send({ ...event("old"), new: "b" });
  cluster.document = { id_from: "/id", key_from: "/key" };
  // It is not sent again behind a later message.
  await Promise.all([assert.rejects(hook.send({ ...event("c"), new: "old" }), Unavailable), sends["send"]!(client, "d")]);
  await assert.rejects(hook.send(event("old")), Unavailable); // from a node of another release
  await assert.rejects(hook.send(event("bad")), { code: "invalid" });
  assert.deepEqual(cluster.applied, ["a", "b", "d"]);
});

test("no send passes those that a forced recovery may have lost", async () => {
  const cluster = new Cluster();
  const client = cluster.client();
  await sends["send"]!(client, "a");
  cluster.history = "2";
  for (const send of Object.values(sends)) await assert.rejects(send(client, "b", { timeoutMs: 5000 }), { code: "wrong_cluster" });
  assert.deepEqual(cluster.applied, ["a"]);
});

test("no send passes lost ones on a node of an earlier release", async () => {
  const cluster = new Cluster();
  const client = cluster.client();
  await sends["send"]!(client, "a");
  [cluster.history, cluster.heeded] = ["2", "Keelhaul-History"];
  for (const send of Object.values(sends)) await assert.rejects(send(client, "b", { timeoutMs: 5000 }));
  assert.deepEqual(cluster.applied, ["a"]);
});

test("every call ends at its own time-out or signal, beside one that has none", { timeout: 20_000 }, async () => {
  const [cluster, over] = [new Cluster(), new AbortController()];
  cluster.silent = () => true;
  const client = cluster.client();
  const patient = sends["webhook"]!(client, "z", { timeoutMs: 25_000, signal: over.signal }).catch(() => {});
  const feeds = (["oldest", "now"] as const).map(
    (start) => (client: Client, type: string, options?: CallOptions) => client.feed(type, { start, ...options }).next(),
  );
  for (const call of [...Object.values(sends), ...Object.values(reads), ...feeds]) {
    await assert.rejects(call(client, "a", { timeoutMs: 10 }));
    await assert.rejects(call(client, "a", { signal: AbortSignal.timeout(10) }));
    await assert.rejects(call(client, "a", { timeoutMs: "10" as never }), TypeError);
  }
  over.abort();
  await patient;
});

test("an argument that is null, or fits no URL, is refused", async () => {
  const client = new Cluster().client();
  for (const [name, call] of Object.entries(reads)) {
    await assert.rejects(async () => call(client, null as never), TypeError, name);
    await assert.rejects(call(client, "я".repeat(8000), { timeoutMs: 1000 }), { code: "invalid" }, name);
  }
});

test("queries ask for what they were given", async () => {
  const cluster = new Cluster();
  const [client, text] = [cluster.client(), "x" + "я".repeat(8000)];
  const asked = (name: string) => cluster.urls.at(-1)!.searchParams.get(name);
  await client.actor("t", "k").items("c", { after: null as never }).next();
  assert.equal(asked("after"), "");
  await client.find("t", "i", { gte: 2 ** 62 }).count();
  assert.equal(asked("gte"), "4611686018427387904");
  await client.find("t", "i", { eq: text }).count();
  assert.equal(asked("eq_hashed"), Buffer.from(text).toString("hex", 0, 256) + createHash("sha256").update(text).digest("hex"));
});

test("a listing keeps to its prefix on a node that ignores it", async () => {
  const cluster = new Cluster();
  cluster.document = { actors: [{ key: "other/1" }, { key: "acme/1" }] };
  assert.deepEqual((await cluster.client().list("t", { prefix: "acme/" }).next()).value, { key: "acme/1" });
});

test("a feed from now begins at once or not at all", async () => {
  const cluster = new Cluster();
  const begin = () => cluster.client("http://n1", "http://n2").feed("t", { start: "now", timeoutMs: 5000 }).next();
  await begin();
  assert.deepEqual(cluster.urls.map(({ host }) => host).sort(), ["n1", "n2"]);
  cluster.document = problem(503, "unavailable");
  await assert.rejects(begin(), /could skip turns/);
});

test("a feed gives a state's version beside the state", async () => {
  const cluster = new Cluster();
  const actor = { type: "t", key: "k", state: {}, state_position: 1, state_version: 2 };
  cluster.document = { actors: [actor], turns: [{ ...actor, position: 1 }], cursor: "c" };
  const page = await cluster.client().feed("t", { start: "copy", states: true }).next();
  assert.deepEqual(page.value?.changes, [actor, { ...actor, ended: undefined, turn: { position: 1 } }]);
});

test("early messages in doubt block nothing, though they are retried in a batch", async () => {
  const [cluster, leave] = [new Cluster(), new AbortController()];
  const client = cluster.client();
  const toAll = (id: string, signal?: AbortSignal) => [..."xyz"].map((key) => client.actor("t", key).send("m", {}, { id, signal }));
  cluster.judge = () => (leave.abort(), problem(503, "unavailable"));
  await Promise.all(toAll("early", leave.signal).map((call) => assert.rejects(call, Unknown)));
  cluster.judge = (id) => (id === "early" ? problem(409, "not_yet", { settled: true }) : ack);
  await Promise.all(toAll("open"));
});

// An actor gets 200 messages a second. After the first second, its commits or its turns become slow.
test("chains are long for a slow host, and short for a slow actor", () => {
  type Case = { name: string } & Record<"commitMs" | "turnMs" | "longestWaitMs" | "longestChainMs", number>;
  const cases: Case[] = JSON.parse(readFileSync(new URL("../../testdata/reach.json", import.meta.url), "utf8"));
  for (const { name, commitMs, turnMs, longestWaitMs, longestChainMs } of cases) {
    const reach = new Reach();
    for (let nowMs = 0, sent = 0; nowMs < 10_000; ) {
      const length = Math.min(reach.riders, Math.floor(nowMs / 5) - sent) + 1;
      const tookMs = nowMs < 1000 ? 5 : commitMs + length * turnMs;
      assert.ok(tookMs <= longestChainMs, `${name}: a chain took ${tookMs} ms`);
      assert.ok(nowMs + tookMs - 5 * sent <= longestWaitMs, `${name}: it is far behind at ${nowMs} ms`);
      reach.answered(length, tookMs);
      [nowMs, sent] = [nowMs + tookMs, sent + length];
    }
  }
});
