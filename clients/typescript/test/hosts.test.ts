// Finding hosts and batching, against a `fetch` that plays a cluster.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { Agent } from "node:https";
import { type AddressInfo, createServer } from "node:net";
import { Duplex } from "node:stream";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { Client, type Fetch, Unknown } from "keelhaul";
import { trusting } from "keelhaul/node";
import { Node } from "../dist/exchange.js";
import { sliceOf } from "../dist/hash.js";
import { Identity } from "../dist/identity.js";

type Result = { status: number };
const ack = (reply: unknown) => ({ position: 1, token: 1, duplicate: false, reply });
const problem = (status: number, code: string) => ({ status, code, detail: "" });
const [low, high] = ["a", "b"]; // keys of the type "t", in the two halves of the slices

/** Acknowledges each id, unless a test says otherwise. Only the node "stranger" is of another cluster. */
class Cluster {
  /** Each has an equal range of slices. */
  hosts: string[] = [];
  readonly urls: string[] = [];
  readonly requests: { node: string; ids: string; ms: number }[] = [];
  /** For an id's first attempts. */
  results: Record<string, Result[]> = {};
  /** For the first batches. */
  batchReplies: [number, unknown][] = [];
  /** A node that answers nothing, and the one that says that it has taken over its shard. */
  silent?: string;
  successor?: string;
  /** What sends wait for. */
  gate?: Promise<void>;
  readonly client = new Client({ urls: ["https://seed"], fetch: this.#fetch.bind(this), attemptTimeoutMs: 20_000 });

  send(ids: string, body: unknown = {}) {
    return [...ids].map((id) => this.client.actor("t", id).send("m", body, { id }));
  }

  async outcomes(ids: string): Promise<string[]> {
    return Promise.all(this.send(ids).map((send) => send.then(({ reply }) => reply, (error) => error.name)));
  }

  async #fetch(...[url, { headers, body, signal }]: Parameters<Fetch>): Promise<Response> {
    const { origin: node, pathname } = new URL(url);
    const reply = (status: number, document: unknown) =>
      Response.json(document, { status, headers: { "Retry-After": [200, 429].includes(status) ? "60" : "0" } });
    this.urls.push(url);
    if (node === this.silent) throw await once(signal, "abort");
    if (pathname === "/v1/cluster" && node === this.successor) {
      const hosting = `node=n&${this.hosts.indexOf(this.silent!) + 1}=2`;
      return Response.json({ id: "a", in_majority: true }, { headers: { "Keelhaul-Hosting": hosting } });
    }
    if (pathname === "/v1/cluster") return reply(200, { id: node.endsWith("stranger") ? "b" : "a", in_majority: true });
    if (pathname === "/v1/cluster/routes") {
      const replicas = this.hosts;
      const shards = replicas.map((host, i) => ({ shard: i + 1, start: (i * 2 ** 14) / replicas.length, host, replicas }));
      return reply(200, { urls: Object.fromEntries(this.hosts.map((host) => [host, host])), shards });
    }
    if (body === undefined) return reply(200, { position: 1, state: node });

    const batch = pathname === "/v1/batch";
    const sends: { id: string }[] = batch ? JSON.parse(body).sends : [{ id: headers["Idempotency-Key"] }];
    this.requests.push({ node, ids: sends.map(({ id }) => id).join(""), ms: Number(headers["Keelhaul-Timeout-Ms"]) });
    await this.gate;
    if (batch && this.batchReplies.length > 0) return reply(...this.batchReplies.shift()!);
    const results = sends.map(({ id }) => this.results[id]?.shift() ?? { status: 200, ...ack(id) });
    return batch ? reply(200, { results }) : reply(results[0]!.status, results[0]);
  }
}

async function until(holds: () => Promise<boolean>) {
  for (const deadline = performance.now() + 60_000; !(await holds()); await setTimeout(2)) {
    assert.ok(performance.now() < deadline, "it never happened");
  }
}

test("the hash is the nodes'", () => {
  for (const { type, key, slice } of JSON.parse(readFileSync("../testdata/slices.json", "utf8"))) {
    assert.equal(sliceOf(type, key), slice, key);
  }
  assert.ok(sliceOf("t", low) < 2 ** 13 && sliceOf("t", high) >= 2 ** 13);
});

test("calls find the host, and follow it", async () => {
  const cluster = new Cluster();
  const readsAt = async (key: string, node: string) => (await cluster.client.actor("t", key).read()).state === node;
  cluster.hosts = ["https://seed", "https://other"];
  await until(() => readsAt(high, "https://other"));
  cluster.results = { [high]: [problem(503, "unavailable")] };
  await Promise.all(cluster.send(low + high));
  const routes = cluster.requests.map(({ ids, node }) => `${ids} ${node}`);
  assert.deepEqual(routes, [`${low} https://seed`, `${high} https://other`, `${high} https://seed`]);

  cluster.hosts.reverse();
  await until(async () => (await readsAt(low, "https://other")) && readsAt(high, "https://seed"));
});

test("calls leave a silent host once another has taken over, and not before", async () => {
  const cluster = new Cluster();
  const actor = cluster.client.actor("t", high);
  cluster.hosts = ["https://seed", "https://other"];
  await until(async () => (await actor.read()).state === "https://other");
  const asked = () => cluster.urls.filter((url) => url.startsWith("https://seed/v1/cluster?")).length;
  const before = asked();
  cluster.silent = "https://other";
  const calls = Promise.all([actor.send("m", {}, { id: "x", timeoutMs: 10_000 }), actor.read({ timeoutMs: 10_000 })]);
  await until(async () => asked() >= before + 2);
  assert.deepEqual(cluster.requests, []);

  cluster.successor = "https://seed";
  const [sent, read] = await calls; // in less than an attempt's time
  assert.deepEqual([sent.reply, read.state], ["x", "https://seed"]);
});

test("a retry does not wait behind all first attempts", async () => {
  const cluster = new Cluster();
  cluster.results = { x: [problem(503, "unavailable")] };
  const retried = cluster.send("x")[0];
  let open!: () => void;
  await until(async () => cluster.requests.length > 0);
  cluster.gate = new Promise((resolve) => (open = resolve));
  const others = Array.from({ length: 100 }, (_, key) => cluster.client.actor("t", `${key}`).send("m", {}, { id: "o" }));
  const arrived = (id: string) => cluster.requests.map(({ ids }) => ids).join("").split(id).length - 1;
  await until(async () => arrived("x") === 2);
  const ahead = arrived("o");
  open();
  await Promise.all([retried, ...others]);
  assert.ok(ahead < others.length, `it went after ${ahead}`);
});

test("no call goes to another cluster, and nothing away from HTTPS", async () => {
  const cluster = new Cluster();
  cluster.hosts = ["https://stranger", "http://plain"];
  const elsewhere = () => cluster.urls.filter((url) => !url.startsWith("https://seed"));
  await until(async () => (await Promise.all(cluster.send(low + high))) && elsewhere().length >= 2);
  assert.deepEqual(new Set(elsewhere()), new Set(["https://stranger/v1/cluster?brief=true"]));
});

test("each send of a batch has its own outcome", async () => {
  const cluster = new Cluster();
  cluster.results = {
    b: [problem(422, "refused")],
    c: [problem(429, "overloaded")],
    d: [problem(503, "unavailable"), problem(403, "forbidden")],
  };
  assert.deepEqual(await cluster.outcomes("abcd"), ["a", "Refused", "Unavailable", "Unknown"]);
  // The batch had little time, so that a stuck actor could not hold it up, and the retry had all.
  assert.deepEqual(cluster.requests.map(({ ids, ms }) => [ids, ms]), [["abcd", 500], ["d", 15_000]]);
});

test("a batch that fails as a whole", async () => {
  for (const [status, document, error] of [
    [429, problem(429, "overloaded"), "Unavailable"],
    [413, problem(413, "too_large"), "Problem"], // each then goes alone, and is forbidden
    [503, problem(503, "unavailable"), "Unknown"],
    [502, "a proxy's page", "Unknown"],
    [200, { results: [{ status: 200 }] }, "Unknown"],
  ] as const) {
    const cluster = new Cluster();
    cluster.batchReplies = [[status, document]];
    cluster.results = { a: [problem(403, "forbidden")], b: [problem(403, "forbidden")] };
    assert.deepEqual(await cluster.outcomes("ab"), [error, error], String(status));
  }
});

test("a full batch leaves, and a large send goes alone", async () => {
  for (const [length, sizes] of [[60_000, [5, 5]], [70_000, Array(10).fill(1)]] as const) {
    const cluster = new Cluster();
    await Promise.all(cluster.send("abcdefghij", "x".repeat(length)));
    assert.deepEqual(cluster.requests.map(({ ids }) => ids.length), sizes);
  }
});

test("a signal takes its caller out of a batch, in doubt, and no other", async () => {
  const cluster = new Cluster();
  const controller = new AbortController();
  let open!: () => void;
  cluster.gate = new Promise((resolve) => (open = resolve));
  const leaver = cluster.client.actor("t", "a").send("m", {}, { id: "a", signal: controller.signal });
  const [stayer] = cluster.send("b");
  await until(async () => cluster.requests.length > 0);
  controller.abort();
  await assert.rejects(leaver, Unknown);
  open();
  assert.deepEqual(await stayer, ack("b"));
  await cluster.client.actor("t", "a").send("m", {}, { id: "c" });
  assert.deepEqual(cluster.requests.map(({ ids }) => ids), ["ab", "a", "c"]);
});

test("an id is the same alone and in a batch, or is not sent", async () => {
  await assert.rejects(new Cluster().client.actor("t", "k").send("m", {}, { id: "\ud83d" }), /half a character/);
});

test("few connections are opened at a time, and those that hang keep no others out", async (t) => {
  const silent = createServer((socket) => socket.on("error", () => {}).resume());
  await once(silent.listen(0, "127.0.0.1"), "listening");
  t.after(() => silent.close());
  const opened = t.mock.method(Agent.prototype as unknown as { createConnection(): void }, "createConnection").mock;
  const [fetch, controller] = [trusting(""), new AbortController()];
  const url = `https://127.0.0.1:${(silent.address() as AddressInfo).port}/`;
  const signals = Array.from({ length: 40 }, () => AbortSignal.any([controller.signal]));
  const requests = Promise.allSettled(signals.map((signal) => fetch(url, { method: "GET", headers: {}, signal })));
  const atFirst = opened.callCount();
  await until(async () => opened.callCount() > 8);
  controller.abort();
  assert.equal(atFirst, 8);
  assert.ok((await requests).every(({ status }) => status === "rejected"));
});

test("after silence, the connections that were idle are not tried one by one", async (t) => {
  let hung = false;
  const sockets: Duplex[] = [];
  t.mock.method(Agent.prototype as unknown as { createConnection(): unknown }, "createConnection", () => {
    const socket: Duplex = new Duplex({
      read() {},
      write(chunk, _encoding, done) {
        if (!hung && chunk.length > 0) setImmediate(() => socket.push("HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}"));
        done();
      },
    });
    sockets.push(socket);
    return Object.assign(socket, { setKeepAlive() {}, setTimeout() {}, setNoDelay() {}, ref() {}, unref() {} });
  });
  const node = new Node("https://node", () => undefined, trusting(""), new Identity(["https://node"]));
  const ask = (ms: number, signal?: AbortSignal) => node.document({ path: "/" }, { ms, signal });
  const open = () => sockets.filter((socket) => !socket.destroyed).length;
  await Promise.all(Array.from({ length: 5 }, () => ask(60_000)));
  await until(async () => sockets.every((socket) => socket.listenerCount("data") === 0));

  hung = true;
  await assert.rejects(ask(60_000, AbortSignal.timeout(10)));
  assert.equal(open(), 4, "a caller who leaves says nothing of the node");
  await assert.rejects(ask(10));
  assert.equal(open(), 0);
});

test("an error of a socket that its request has let go ends no process", async (t) => {
  const socket = new Duplex({ read() {}, write: (_chunk, _encoding, done) => done() });
  const opened = Object.assign(socket, { setKeepAlive() {}, setTimeout() {}, setNoDelay() {}, ref() {}, unref() {} });
  t.mock.method(Agent.prototype as unknown as { createConnection(): unknown }, "createConnection", () => opened);
  const response = trusting("")("https://node/", { method: "GET", headers: {}, signal: new AbortController().signal });
  await until(async () => socket.listenerCount("data") > 0);
  const heard = socket.listeners("error");
  socket.push("HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}");
  await (await response).text();
  await until(async () => socket.listenerCount("data") === 0);
  // Node takes its own listener off, and puts on another only a moment later.
  assert.ok(socket.listeners("error").some((listener) => heard.includes(listener)));
});

test("a watch asks nodes that it has never needed, and takes no verdict from a stranger", async () => {
  let [routed, stopped] = [false, false];
  const fetch: Fetch = async (url) => {
    const { origin, pathname, search } = new URL(url);
    if (origin === "https://seed" ? stopped : pathname === "/v1/cluster") throw new Error("no answer");
    if (origin === "https://stranger") return Response.json(problem(401, "unauthenticated"), { status: 401 });
    if (pathname === "/v1/cluster") return Response.json({ id: "a", in_majority: true });
    if (pathname === "/v1/cluster/routes") {
      routed = true;
      const urls = { stranger: "https://stranger", other: "https://other", seed: "https://seed" };
      return Response.json({ urls, shards: Object.keys(urls).map((host, i) => ({ start: i, host })) });
    }
    if (!pathname.endsWith("/watch")) return Response.json({ position: 6, state: {} });
    await setTimeout(10); // so that the stranger is first
    return new Response(search === "?peek=true" ? "id: 6\n\n" : "", { status: search === "?peek=true" ? 200 : 502 });
  };
  const asked: string[] = [];
  const client = new Client({ urls: ["https://seed"], fetch: (url, init) => (asked.push(url), fetch(url, init)) });
  const actor = client.actor("t", "k");
  await until(async () => (await actor.read()) && routed);
  await setTimeout(10); // for the table to be taken in
  stopped = true;
  const over = new AbortController();
  let failed = false;
  const watch = actor.watch({ signal: over.signal }).next().catch(() => (failed = true));
  await until(async () => failed || asked.some((url) => url.endsWith("/watch?from=7")));
  assert.ok(!failed);
  over.abort();
  await watch;
});

test("an actor's sends travel as chains, and only a spent id leaves its place", async () => {
  const uncertain = problem(503, "unavailable");
  const [rejected, behind] = [problem(400, "invalid"), problem(425, "predecessor_missing")];
  const stories: [Record<string, Result[]>, string, string][] = [
    [{}, "a bcd", "a b c d"],
    [{ c: [problem(422, "refused")] }, "a bcd", "a b Refused d"],
    [{ c: [uncertain], d: [uncertain] }, "a bcd c d", "a b c d"],
    [{ c: [rejected, rejected], d: [behind] }, "a bcd c d", "a b Problem d"],
    [{ c: [uncertain, rejected, rejected, rejected], d: [uncertain] }, "a bcd c c c", "a b Unknown Unknown"],
  ];
  for (const [results, requests, outcomes] of stories) {
    const cluster = new Cluster();
    cluster.results = results;
    const sends = [..."abcd"].map((id) => cluster.client.actor("t", "k").send("m", {}, { id }));
    const ends = await Promise.all(sends.map((send) => send.then(({ reply }) => reply, (error) => error.name)));
    assert.deepEqual([cluster.requests.map(({ ids }) => ids).join(" "), ends.join(" ")], [requests, outcomes]);
  }
});

test("a rider whose caller leaves is in doubt, and keeps its place", async () => {
  const cluster = new Cluster();
  const [actor, leaves] = [cluster.client.actor("t", "k"), new AbortController()];
  cluster.results = { c: [problem(503, "unavailable")] };
  const [a, b, c] = [..."abc"].map((id) => actor.send("m", {}, { id, signal: id === "c" ? leaves.signal : undefined }));
  await a;
  leaves.abort();
  await assert.rejects(c!, Unknown);
  await Promise.all([b, actor.send("m", {}, { id: "d" })]);
  assert.equal(cluster.requests.map(({ ids }) => ids).join(" "), "a bc c d");
});
