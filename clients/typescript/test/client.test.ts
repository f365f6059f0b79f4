// The client against a server that follows a script, for what a real cluster does too rarely.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { test, type TestContext } from "node:test";
import { Blocked, Client, type Fetch, Problem, Refused, Unavailable, Unknown } from "keelhaul";
import { Distance } from "../dist/distance.js";
import { Node } from "../dist/exchange.js";
import { Identity } from "../dist/identity.js";

type Step = (response: ServerResponse) => void;

function answer(status: number, text: string, retryAfter = ""): Step {
  return (response) => response.writeHead(status, { "Retry-After": retryAfter }).end(text);
}

function problem(status: number, code: string, retryAfter = ""): Step {
  return answer(status, JSON.stringify({ status, code, detail: "" }), retryAfter);
}

const ack = { position: 1, token: 1, duplicate: false, reply: null };
const ok = answer(200, JSON.stringify(ack));
const lost = problem(503, "unavailable");
const busy = problem(429, "overloaded", "60");
const event = (position: number) => `id: ${position}\nevent: turn\ndata: {"position": ${position}}\n\n`;

async function serve(t: TestContext, script: Step[], attemptTimeoutMs = 30_000) {
  const ids: string[] = [];
  const paths: string[] = [];
  const server = createServer((request, response) => {
    ids.push(Buffer.from(String(request.headers["idempotency-key"]), "latin1").toString());
    paths.push(request.url!.replace("/v1/actors/t/k", ""));
    script.shift()!(response);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close().closeAllConnections());
  const urls = [`http://127.0.0.1:${(server.address() as AddressInfo).port}`];
  return { actor: new Client({ urls, attemptTimeoutMs }).actor("t", "k"), ids, paths };
}

test("retries keep the id", async (t) => {
  const { actor, ids } = await serve(t, [problem(503, "minority", "60"), answer(502, "<p>"), (r) => r.destroy(), ok]);
  await actor.send("m", {}, { id: "€" });
  assert.equal(ids.join(""), "€€€€");
});

test("a call's own retry is no duplicate", async (t) => {
  for (const [offset, duplicate] of [[0, false], [-1, true]] as const) {
    let number = 0;
    const lose: Step = (response) => {
      number = Number(String(response.req.headers["keelhaul-attempt"]).split(" ")[1]);
      response.destroy();
    };
    const repeat: Step = (response) =>
      answer(200, JSON.stringify({ ...ack, duplicate: true, taken_in: number + offset }))(response);
    const { actor } = await serve(t, [lose, repeat]);
    assert.deepEqual(await actor.send("m", {}), { ...ack, duplicate });
  }
});

test("silence is retried", async (t) => {
  const { actor } = await serve(t, [() => {}, ok, ok, ok], 1000);
  await actor.send("m", {});
});

test("Retry-After is waited for", async (t) => {
  const { actor } = await serve(t, [problem(429, "overloaded", "1"), ok]);
  const began = performance.now();
  await actor.send("m", {});
  assert.ok(performance.now() - began >= 1000);
});

test("a pause in milliseconds comes before Retry-After", async (t) => {
  const headers = { "Retry-After": "60", "Keelhaul-Retry-Ms": "200" };
  const text = JSON.stringify({ status: 429, code: "overloaded", detail: "" });
  const { actor } = await serve(t, [(response) => response.writeHead(429, headers).end(text), ok]);
  const began = performance.now();
  await actor.send("m", {});
  const took = performance.now() - began;
  assert.ok(took >= 199 && took < 20_000);
});

test("errors say whether it may be applied", async (t) => {
  const failed = problem(500, "handler_failed");
  for (const [error, ...script] of [
    [Unavailable, busy],
    [Unknown, lost, busy],
    [Unknown, lost, problem(403, "forbidden")],
    [Refused, lost, problem(422, "refused")],
    [Problem, failed, failed, failed],
  ] as const) {
    await assert.rejects((await serve(t, script)).actor.send("m", {}), error);
  }
});

test("a message in doubt is settled before the next", async (t) => {
  const { actor, ids } = await serve(t, [lost, busy, busy, busy, problem(422, "refused"), ok, ok]);
  const results = await Promise.allSettled([..."aabcd"].map((id) => actor.send("m", {}, { id })));
  const names = results.map((result) => (result.status === "rejected" ? result.reason.name : "ok"));
  assert.deepEqual(names, ["Unknown", "Unknown", "Unavailable", "ok", "ok"]);
  assert.equal(ids.join(""), "aaaaacd");
});

test("a repeat has the age of its id", async (t) => {
  const byAge = (response: ServerResponse) =>
    (Number(response.req.headers["keelhaul-doubt-seconds"]) > 600_000 ? problem(410, "expired") : ok)(response);
  const { actor } = await serve(t, [lost, busy, byAge, byAge, byAge, byAge]);
  await assert.rejects(actor.send("m", {}, { id: "a" }), Unknown);
  const later = Date.now() + 604_800_000;
  t.mock.method(Date, "now", () => later);
  const repeat = () => assert.rejects(actor.send("m", {}, { id: "a" }), /do not send it again/);
  await Promise.all([repeat(), repeat()]);
  await repeat();
  await actor.send("m", {}, { id: "b" });
});

test("an id is freed only once it has expired", async (t) => {
  const byAge = (response: ServerResponse) =>
    (Number(response.req.headers["keelhaul-doubt-seconds"]) > 600_000 ? problem(410, "expired") : ok)(response);
  const { actor } = await serve(t, [lost, busy, byAge, byAge]);
  await assert.rejects(actor.send("m", {}, { id: "a" }), Unknown);
  await actor.forget("a");
  const later = Date.now() + 604_800_000;
  t.mock.method(Date, "now", () => later);
  await assert.rejects(actor.send("m", {}, { id: "a" }), /do not send it again/);
  await actor.forget("a");
  await actor.send("m", {}, { id: "a" });
});

test("a doubt that has outlived its id is given up", async (t) => {
  const ages: unknown[] = [];
  const noted = (step: Step) => (response: ServerResponse) => {
    ages.push(response.req.headers["keelhaul-doubt-seconds"]);
    step(response);
  };
  const { actor, ids } = await serve(t, [lost, busy, busy, noted(problem(410, "expired")), noted(ok)]);
  await assert.rejects(actor.send("m", {}, { id: "a" }), Unknown);
  const later = Date.now() + 604_800_000;
  t.mock.method(Date, "now", () => later);
  await assert.rejects(actor.send("m", {}, { id: "a" }), Unknown); // which does not make the doubt young again
  await actor.send("m", {}, { id: "b" });
  assert.equal(ids.join(""), "aaaab");
  assert.ok(Number(ages[0]) >= 604_799);
  assert.equal(ages[1], undefined);
});

test("no rejection ends a doubt", async (t) => {
  for (const [status, code, attempts] of [
    [500, "handler_failed", 3],
    [400, "invalid", 2], // the second asks for a bar
    [401, "unauthenticated", 1],
    [403, "forbidden", 1],
    [404, "unknown_message", 1],
  ] as const) {
    const { actor, ids } = await serve(t, [lost, ...Array<Step>(attempts).fill(problem(status, code)), ok, ok]);
    await assert.rejects(actor.send("m", {}, { id: "a" }), Unknown);
    await actor.send("m", {}, { id: "b" });
    assert.equal(ids.join(""), `${"a".repeat(attempts + 2)}b`, code);
  }
});

test("a blocked sender is told why, and can go on", async (t) => {
  const failures = Array<Step>(6).fill(problem(500, "handler_failed"));
  const { actor, ids } = await serve(t, [lost, ...failures, problem(401, "unauthenticated"), ok]);
  await assert.rejects(actor.send("m", {}, { id: "€" }), Unknown);
  await actor.forget("another");
  await assert.rejects(
    actor.send("m", {}, { id: "b" }),
    (error) => error instanceof Blocked && error.id === "€" && error.rejection.code === "handler_failed",
  );
  await assert.rejects(actor.send("m", {}, { id: "b" }), { code: "unauthenticated" });
  await actor.forget("€");
  await actor.send("m", {}, { id: "b" });
  assert.equal(ids.join(""), "€€€€€€€€b");
});

test("a signal leaves a message in flight in doubt, and withdraws one that waits", async (t) => {
  const controller = new AbortController();
  const { actor, ids } = await serve(t, [() => controller.abort(), ok, ok]);
  await Promise.all([
    assert.rejects(actor.send("m", {}, { id: "a", signal: controller.signal }), Unknown),
    assert.rejects(actor.send("m", {}, { id: "b", signal: controller.signal }), { name: "AbortError" }),
    actor.send("m", {}, { id: "c" }),
  ]);
  assert.equal(ids.join(""), "aac");
});

test("a watch resumes after its last whole event", async (t) => {
  const script: Step[] = [
    answer(200, "id: 6\n\n"),
    answer(200, `id: 6\n\n${event(7)}: idle\n\n${event(8).slice(0, -1)}`),
    (response) => response.write(`id: 7\n\n${event(8)}`), // and then silence
    answer(200, `id: 8\n\nevent: problem\ndata: {"status": 410, "code": "expired", "position": 20}\n\n`),
  ];
  const { actor, paths } = await serve(t, script, 2000);
  const turns = actor.watch();
  assert.equal((await turns.next()).value?.position, 7);
  assert.equal((await turns.next()).value?.position, 8);
  await assert.rejects(turns.next(), { code: "expired", position: 20 });
  assert.deepEqual(paths, ["/watch?peek=true", "/watch?from=7", "/watch?from=8", "/watch?from=9"]);
});

test("a watch names its last token", async (t) => {
  const tokens: unknown[] = [];
  const stream = (text: string) => (response: ServerResponse) => {
    tokens.push(response.req.headers["keelhaul-last-token"]);
    response.writeHead(200, { "Keelhaul-Last-Token": "5" }).end(text);
  };
  const seventh = `id: 7\nevent: turn\ndata: {"position": 7, "token": 9007199254740993}\n\n`;
  const turns = (await serve(t, ["id: 6\n\n", seventh, event(8)].map(stream))).actor.watch({ from: 7 });
  for (const position of [7, 8]) assert.equal((await turns.next()).value?.position, position);
  await turns.return();
  assert.deepEqual(tokens, [undefined, "5", "9007199254740993"]);
});

test("a watch says as of which recovery its position is", async (t) => {
  const said: unknown[] = [];
  const stream = (response: ServerResponse) => {
    said.push([response.req.headers["keelhaul-recoveries"], response.req.headers["keelhaul-last-token"]]);
    response.writeHead(200).end(event(7));
  };
  const read = answer(200, `{"position": 6, "recoveries": 2, "state": {}}`);
  const { actor } = await serve(t, [stream, stream, read, stream, stream]);
  for await (const _ of actor.watch({ from: 7 })) break;
  for await (const _ of actor.watch({ from: 7, lastToken: 5 })) break;
  for await (const _ of actor.watch({ after: await actor.read() })) break;
  for await (const _ of actor.watch({ from: 7 })) break; // which need not mean that read
  assert.deepEqual(said, [["0", undefined], ["0", "5"], ["2", undefined], ["0", undefined]]);
});

test("a watch takes its count of recoveries from each stream", async (t) => {
  const said: unknown[] = [];
  const stream = (response: ServerResponse) => {
    said.push(response.req.headers["keelhaul-recoveries"]);
    const count = said.length === 1 ? { "Keelhaul-Recoveries": "2" } : {}; // an earlier release gives none
    response.writeHead(200, count).end(event(said.length) + (said.length === 3 ? "id: 3\nrecoveries: 5\n\n" : ""));
  };
  const { actor } = await serve(t, [stream, stream, stream, stream]);
  for await (const { position } of actor.watch({ from: 1 })) if (position === 4) break;
  assert.deepEqual(said, ["0", "2", "2", "5"]);
});

/** A client whose requests stay under way until the test answers them. */
function held() {
  const open: ((response: Response) => void)[] = [];
  const fetch = async (url: string) =>
    url.includes("/v1/cluster") ? new Response("", { status: 404 }) : new Promise<Response>((end) => open.push(end));
  const reply = (queueMs: number, status = 200) => {
    const headers = { "Keelhaul-Queue-Ms": String(queueMs), "Retry-After": "60" };
    const document = status === 200 ? { position: 1, state: {} } : { status, code: "overloaded", detail: "" };
    open.shift()!(Response.json(document, { status, headers }));
  };
  return { actor: new Client({ urls: ["http://node"], fetch, attemptTimeoutMs: 30_000 }).actor("t", "k"), open, reply };
}

/** Lets all that is ready run, and no timer that the test has mocked. */
async function settle() {
  for (let i = 0; i < 5; i++) await new Promise(setImmediate);
}

test("Retry-After is spread up to twice as long", async (t) => {
  t.mock.method(Math, "random", () => 0.9);
  const { actor } = await serve(t, [problem(429, "overloaded", "1"), ok]);
  const began = performance.now();
  await actor.send("m", {});
  assert.ok(performance.now() - began >= 1890);
});

test("a long queue or a refusal narrows the window, and prompt answers widen it", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  for (const [queueMs, status] of [[400, 200], [0, 429]] as const) {
    const { actor, open, reply } = held();
    const first = actor.read().catch(() => {});
    await settle();
    reply(queueMs, status);
    await first;
    for (let i = 0; i < 100; i++) void actor.read().catch(() => {});
    for (const size of [4, 8]) {
      await settle();
      assert.equal(open.length, size);
      for (let i = 0; i < size; i++) reply(0);
    }
  }
});

test("an attempt that is cut off narrows the window, unless the link is silent", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  let now = 0;
  t.mock.method(performance, "now", () => now);
  for (const [answeredAt, sizes] of [[19_900, [4, 4, 5]], [100, [32, 64]]] as const) {
    now = 0;
    const { actor, open, reply } = held();
    const reads = [actor.read(), actor.read({ timeoutMs: 20_000 }).catch(() => {})];
    await settle();
    now = answeredAt;
    reply(0);
    await reads[0];
    now = 20_000;
    open.shift()!(Promise.reject(new Error("cut off")) as never);
    await reads[1];
    for (let i = 0; i < 100; i++) void actor.read().catch(() => {});
    for (const size of sizes) {
      await settle();
      assert.equal(open.length, size);
      for (let i = 0; i < size; i++) reply(0);
    }
  }
});

test("requests that hang keep no others out, and one that waits in vain is not applied", async () => {
  const { actor, open, reply } = held();
  const reads = Array.from({ length: 33 }, () => actor.read());
  await assert.rejects(actor.send("m", {}, { timeoutMs: 10 }), Unavailable);
  while (open.length < 33) await new Promise((resolve) => setTimeout(resolve, 10));
  while (open.length > 0) reply(0);
  await Promise.all(reads);
});

test("what no node would say leaves doubt", async (t) => {
  for (const step of [
    problem(504, "upstream_timeout"),
    problem(502, "refused"),
    answer(500, `{"status": 400, "code": "invalid", "detail": ""}`),
    answer(200, `{"queued": true}`),
  ]) {
    await assert.rejects((await serve(t, [step, problem(403, "forbidden")])).actor.send("m", {}), Unknown);
    assert.equal((await (await serve(t, [step, ok])).actor.send("m", {})).position, 1);
  }
});

test("a repeat that never leaves shares the doubt", async (t) => {
  const { actor } = await serve(t, [lost, busy, busy]);
  await Promise.all([
    assert.rejects(actor.send("m", {}, { id: "a" }), Unknown),
    assert.rejects(actor.send("m", {}, { id: "a", timeoutMs: 0 }), Unknown),
    assert.rejects(actor.send("m", {}, { id: "b", timeoutMs: 0 }), Unavailable),
  ]);
  await assert.rejects(actor.send("m", {}, { id: "a", signal: AbortSignal.abort() }), Unknown);
  await assert.rejects(actor.send("m", { spelt: "otherwise" }, { id: "a" }), Unknown);
});

test("it keeps to the cluster that first answered", async (t) => {
  const named: unknown[] = [];
  const script: [string, number][] = [["ours", 200], ["theirs", 200], ["theirs", 421], ["ours", 200]];
  let skippedMs = 0;
  const now = performance.now.bind(performance);
  t.mock.method(performance, "now", () => now() + skippedMs);
  const fetch: Fetch = async (url, { headers }) => {
    if (url.includes("/v1/cluster")) return new Response("", { status: 404 });
    named.push(headers["Keelhaul-Cluster"]);
    if (script.length === 0) skippedMs += 6000;
    const [cluster, status] = script.shift() ?? ["theirs", 421];
    const document = status === 200 ? { ...ack, reply: cluster } : { status, code: "wrong_cluster", detail: "" };
    return Response.json(document, { status, headers: { "Keelhaul-Cluster": cluster } });
  };
  const actor = new Client({ urls: ["http://node"], fetch, timeoutMs: Infinity }).actor("t", "k");
  for (let i = 0; i < 2; i++) assert.equal((await actor.send("m", {})).reply, "ours");
  await assert.rejects(actor.send("m", {}), { name: "Problem", code: "wrong_cluster" });
  assert.deepEqual(new Set(named.slice(1)), new Set(["ours"]));
});

test("a failure that bars the earlier attempts blocks nothing", async (t) => {
  const attempts: string[][] = [];
  const fail: Step = (response) => {
    const attempt = String(response.req.headers["keelhaul-attempt"]).split(" ");
    attempts.push(attempt);
    const failure = { status: 500, code: "handler_failed", detail: "", settled: attempt.includes("settle") };
    answer(500, JSON.stringify(failure))(response);
  };
  const { actor, ids } = await serve(t, [lost, fail, fail, fail, ok]);
  await assert.rejects(actor.send("m", {}, { id: "a" }), { name: "Problem", code: "handler_failed" });
  await actor.send("m", {}, { id: "b" });
  assert.equal(ids.join(""), "aaaab");
  assert.equal(attempts[0]![0], attempts[1]![0]);
  assert.ok(Number(attempts[0]![1]) < Number(attempts[1]![1]));
});

test("a failure that ends an earlier call's doubt is not retried", async (t) => {
  const failed = (settled: boolean) =>
    answer(500, JSON.stringify({ status: 500, code: "handler_failed", detail: "", settled }));
  const { actor, ids } = await serve(t, [lost, busy, failed(false), failed(true), ok, ok]);
  await assert.rejects(actor.send("m", {}, { id: "a" }), Unknown);
  await actor.send("m", {}, { id: "b" });
  assert.equal(ids.join(""), "aaaab");
});

/** An actor that replies with the text of the body. */
function echo() {
  const bodies: unknown[] = [];
  const fetch: Fetch = async (_, { body }) => {
    bodies.push(body);
    return new Response(`{"position":1,"token":1,"duplicate":false,"reply":${body}}`);
  };
  return { actor: new Client({ urls: ["http://node"], fetch }).actor("t", "k"), bodies };
}

test("a body that JSON would change is refused", async () => {
  const { actor, bodies } = echo();
  for (const value of [NaN, -Infinity, new Date(NaN), new Map([["a", 1]]), new Set([1]), [undefined], () => 1]) {
    await assert.rejects(actor.send("m", { lines: [{ value }] }), /JSON cannot carry/);
  }
  await assert.rejects(actor.send("m", NaN), TypeError);
  await actor.send("m", { absent: undefined, none: null, at: new Date(0), empty: {} });
  assert.deepEqual(bodies, [`{"none":null,"at":"1970-01-01T00:00:00.000Z","empty":{}}`]);
});

test("integers beyond 2^53 are exact", async (t) => {
  const { actor, bodies } = echo();
  const exact = [2n ** 53n + 1n, -(2n ** 63n), 2n ** 64n - 1n];
  const body = { exact, safe: 2 ** 53 - 1, floats: [0.12345678901234568, 1e21], text: `\\":9007199254740993,\\` };
  assert.deepEqual((await actor.send("m", body)).reply, body);
  assert.match(String(bodies[0]), /"exact":\[9007199254740993,-9223372036854775808,18446744073709551615]/);

  const turn = `{"position":1,"body":9007199254740993}`;
  const script = [`{"position":1,"state":9007199254740993}`, `{"turns":[${turn}]}`, `id: 1\nevent: turn\ndata: ${turn}\n\n`];
  const { actor: reader } = await serve(t, script.map((text) => answer(200, text)));
  assert.equal((await reader.read()).state, exact[0]);
  for (const turns of [reader.history(), reader.watch({ from: 1 })]) {
    assert.equal((await turns.next()).value?.body, exact[0]);
  }
});

test("a watch outlives its token", async (t) => {
  const revoked = `event: problem\ndata: {"status": 401, "code": "unauthenticated"}\n\n`;
  const streams = [1, 2].map((position) => answer(200, event(position) + revoked));
  const turns = (await serve(t, [...streams, problem(401, "unauthenticated")])).actor.watch({ from: 1 });
  for (const position of [1, 2]) assert.equal((await turns.next()).value?.position, position);
  await assert.rejects(turns.next(), { code: "unauthenticated" });
});

test("a large send gets longer each time that it is cut off", async (t) => {
  let now = 0;
  t.mock.method(performance, "now", () => now);
  const given: number[] = [];
  const fetch: Fetch = async (_, { headers }) => {
    given.push(Number(headers["Keelhaul-Timeout-Ms"]));
    now += given.at(-1)!;
    if (given.length === 5) return Response.json(ack);
    return Response.json({ status: 503, code: "unavailable", detail: "" }, { status: 503 });
  };
  await new Client({ urls: ["http://node"], fetch }).actor("t", "k").send("m", "x".repeat(1e6));
  assert.ok(given.at(-1)! > 2 * given[0]!, String(given));
});

test("silence does not make an attempt outlast it by much", async (t) => {
  let now = 0;
  t.mock.method(performance, "now", () => now);
  t.mock.method(Math, "random", () => 0);
  const healed = 27_000;
  const fetch: Fetch = async (_, { headers }) => {
    if (now >= healed) return Response.json(ack);
    now += Number(headers["Keelhaul-Timeout-Ms"]) / 0.75;
    throw new Error("silence");
  };
  await new Client({ urls: ["http://node"], fetch, timeoutMs: 3600_000 }).actor("t", "k").send("m", "x".repeat(1e6));
  assert.ok(now < healed + 7000, String(now));
});

test("mistakes", async () => {
  const urls = ["http://127.0.0.1:1"];
  assert.throws(() => new Client({ urls, token: "secret" }), /in the clear/);
  assert.throws(() => new Client({ urls }).actor("t", ".."), /another key/);
  await assert.rejects(new Client({ urls }).actor("t", "k").send("m", {}, { id: "a " }), /space/);
});

test("an id or a key that is no string is refused", async () => {
  const { actor, bodies } = echo();
  for (const id of [null, {}, 7] as unknown as string[]) {
    await assert.rejects(actor.send("m", {}, { id }), /an id is a string/);
    assert.throws(() => new Client({ urls: ["http://node"] }).actor("t", id), /a key is a string/);
  }
  assert.deepEqual(bodies, []);
});

test("a field that JSON would leave out is refused", async () => {
  class Plain {
    cents = 900;
    method() {}
  }
  class Derived extends Plain {
    get due() {
      return 1;
    }
  }
  const { actor, bodies } = echo();
  for (const value of [new Derived(), new (class extends Derived {})(), Object.create({ cents: 900 })]) {
    await assert.rejects(actor.send("m", { value }), /JSON cannot carry/);
  }
  const explicit = Object.assign(new Derived(), { toJSON: () => ({ due: 1 }) });
  await actor.send("m", [new Plain(), explicit, { get own() { return 2; } }]);
  assert.deepEqual(bodies, [`[{"cents":900},{"due":1},{"own":2}]`]);
});

test("a message over a limit is refused before it can be in doubt", async () => {
  const { actor, bodies } = echo();
  for (const id of ["", "€".repeat(43)]) await assert.rejects(actor.send("m", {}, { id }), { code: "invalid" });
  await assert.rejects(actor.send("m", "€".repeat(2 ** 19)), { code: "too_large" });
  assert.deepEqual(bodies, []);
  await actor.send("m", "x".repeat(2 ** 20 - 2), { id: "x".repeat(128) });
});

test("a number beyond 2^53 is never written as another integer", async () => {
  const { actor, bodies } = echo();
  await actor.send("m", [2 ** 60, -(2 ** 60), new Number(2 ** 60), 1e18, 1e21]);
  const float = "1.152921504606847e+18"; // all its digits would be refused by an `any`, which writes it back with fewer
  assert.deepEqual(bodies, [`[${float},-${float},${float},1000000000000000000,1e+21]`]);
});

test("the handshakes of a far node are not silence, and still end at the call's time-out", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  let now = 0;
  t.mock.method(performance, "now", () => now);
  const fetch: Fetch = async (_, { signal, heard }) => {
    for (let trip = 0; trip < 3; trip++) {
      await settle();
      now += 750;
      t.mock.timers.tick(750);
      signal.throwIfAborted();
      heard?.();
    }
    return Response.json({ position: 1, state: {} });
  };
  const actor = new Client({ urls: ["http://node"], fetch }).actor("t", "k");
  await assert.rejects(actor.read({ timeoutMs: 2100 }), Unavailable);
  assert.equal((await actor.read({ timeoutMs: 2251 })).position, 1);
});

test("a far node gets more time, and is measured only while a call waits", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  let [now, tripMs, underWay] = [0, 5000, 0];
  t.mock.method(performance, "now", () => now);
  const fetch: Fetch = (_, { signal }) =>
    new Promise<Response>((resolve, reject) => {
      underWay++;
      setTimeout(() => resolve(Response.json({ position: 1, state: {} })), tripMs);
      signal.addEventListener("abort", () => reject(signal.reason));
    }).finally(() => underWay--);
  const read = async (timeoutMs: number) => {
    let end: string | undefined;
    const actor = new Client({ urls: ["http://node"], fetch, timeoutMs }).actor("t", "k");
    void actor.read().then(() => (end = "read"), (error) => (end = error.name));
    for (; !end; await settle()) {
      now += 100;
      t.mock.timers.tick(100);
    }
    return end;
  };
  assert.equal(await read(30_000), "read");
  tripMs = 60_000;
  assert.equal(await read(5000), "Unavailable");
  assert.equal(underWay, 0);
});

test("a slow node gets no more time than a near one", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  t.mock.method(Math, "random", () => 0);
  let [now, longestMs] = [0, 0];
  let slow: string | undefined; // the one that is asked first
  t.mock.method(performance, "now", () => now);
  const fetch: Fetch = (url, { signal }) =>
    new Promise<Response>((resolve, reject) => {
      const [began, { host, pathname }] = [now, new URL(url)];
      const isSlow = host === (slow ??= host);
      const busy = !isSlow && pathname.includes("stuck");
      const answer = () =>
        busy ? Response.json({ status: 503, code: "unavailable" }, { status: 503 }) : Response.json({ position: 1, state: {} });
      setTimeout(() => resolve(answer()), isSlow ? 6000 : 0);
      signal.addEventListener("abort", () => reject(signal.reason));
      if (pathname.includes("stuck")) signal.addEventListener("abort", () => (longestMs = Math.max(longestMs, now - began)));
    });
  const client = new Client({ urls: ["http://a", "http://b"], fetch });
  let end: string | undefined;
  void client.actor("t", "stuck").read().then(() => (end = "by the slow node"), (error) => (end = error.name));
  for (; !end; await settle()) {
    now += 100;
    t.mock.timers.tick(100);
    if (now > 2000 && now % 1000 === 0) void client.actor("t", "sound").read().catch(() => {});
  }
  assert.equal(end, "Unavailable");
  assert.ok(longestMs <= 2500, `an attempt took ${longestMs} ms`);
});

test("a crowd of watches asks in turn, and none starts late for a node that is silent", async () => {
  for (const looksBack of [true, false]) {
    let [underWay, most] = [0, 0];
    const starts = new Set<string | null>();
    const fetch: Fetch = async (address, { signal }) => {
      const { host, searchParams: query } = new URL(address);
      if (host === "paused") return new Promise((_, reject) => signal.addEventListener("abort", () => reject(signal.reason)));
      if (!query.has("peek")) {
        if (query.has("from")) starts.add(query.get("from"));
        return Response.json({ status: 410, code: "expired" }, { status: 410 }); // it has begun
      }
      most = Math.max(most, ++underWay);
      await settle();
      underWay--;
      // Every actor has taken its first turn by the time that a question is late.
      const late = query.has("ago_ms");
      const headers: Record<string, string> = late && looksBack ? { "Keelhaul-Looked-Back": "true" } : {};
      return new Response(`id: ${late && !looksBack ? 1 : 0}\n\n`, { headers });
    };
    const client = new Client({ urls: ["http://paused", "http://sound"], fetch, attemptTimeoutMs: 100 });
    const timeoutMs = looksBack ? 120_000 : 4000;
    const watches = Array.from({ length: 800 }, (_, i) => client.actor("t", `k${i}`).watch({ timeoutMs }).next());
    const ends = new Set(await Promise.all(watches.map((watch) => watch.catch((error) => error.code ?? error.name))));
    assert.deepEqual([...ends].sort(), looksBack ? ["expired"] : ["Unavailable", "expired"]);
    assert.deepEqual([...starts], ["1"]);
    if (looksBack) assert.ok(most < 400, `${most} questions were under way at once`);
  }
});

test("a crowd of watches outlasts its time-out while nodes answer, and no longer", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  let now = 0;
  t.mock.method(performance, "now", () => now);
  const [crowd, timeoutMs] = [2000, 1000];
  for (const answers of [crowd, 1000]) {
    const asked: (() => void)[] = [];
    const fetch: Fetch = async (url, { signal }) => {
      if (!url.includes("peek=true")) return Response.json({ status: 410, code: "expired" }, { status: 410 }); // it has begun
      await new Promise<void>((resolve, reject) => {
        asked.push(resolve);
        signal.addEventListener("abort", () => reject(signal.reason));
      });
      return new Response("id: 0\n\n", { headers: { "Keelhaul-Looked-Back": "true" } });
    };
    const client = new Client({ urls: ["http://node"], fetch, timeoutMs });
    const ends: string[] = [];
    for (let i = 0; i < crowd; i++) client.actor("t", `k${i}`).watch().next().catch((e) => ends.push(e.code ?? e.name));
    let [answered, answeredAt] = [0, now];
    for (await settle(); ends.length < crowd && now < answeredAt + 2 * timeoutMs; await settle()) {
      for (const answer of asked.splice(0, Math.min(100, answers - answered))) {
        [answered, answeredAt] = [answered + 1, now];
        answer();
      }
      now += 100;
      t.mock.timers.tick(100);
    }
    assert.equal(ends.filter((end) => end === "expired").length, answers);
    assert.equal(ends.filter((end) => end === "Unavailable").length, crowd - answers);
  }
});

test("a watch does not take its own process's lateness for a node's silence", async () => {
  let opened = 0;
  const fetch: Fetch = async (url, { signal }) => {
    if (url.includes("/watch")) {
      opened++;
      await settle();
      Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 2100); // past the heartbeat
      await new Promise((wake) => setTimeout(wake, 1)); // timers that are due run before an answer is read
      signal.throwIfAborted();
    }
    return Response.json({ status: 410, code: "expired" }, { status: 410 }); // it has begun
  };
  const client = new Client({ urls: ["http://node"], fetch, attemptTimeoutMs: 1000, timeoutMs: 2000 });
  await assert.rejects(client.actor("t", "k").watch({ from: 1 }).next(), { code: "expired" });
  assert.equal(opened, 1);
});

test("a call gets past a queue of calls that hang", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const fetch: Fetch = async (url) =>
    url.endsWith("/sound") ? Response.json({ position: 1, state: {} }) : new Promise<Response>(() => {});
  const client = new Client({ urls: ["http://node"], fetch, attemptTimeoutMs: 30_000 });
  for (let i = 0; i < 100; i++) void client.actor("t", `hung${i}`).read();
  let position = 0;
  void client.actor("t", "sound").read().then((read) => (position = read.position));
  for (let i = 0; i < 2; i++) {
    await settle();
    t.mock.timers.tick(200);
  }
  await settle();
  assert.equal(position, 1);
});

test("only the watches of a large crowd wait to ask their first node", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  let asked = 0;
  const fetch: Fetch = (url) => new Promise(() => (asked += Number(url.includes("peek=true"))));
  const client = new Client({ urls: ["http://far"], fetch });
  for (let i = 0; i < 1000; i++) void client.actor("t", `k${i}`).watch().next();
  await settle();
  assert.equal(asked, 256 + 64);
});

test("a spare question that has waited in a crowd has a second turn", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  let now = 0;
  t.mock.method(performance, "now", () => now);
  const asked = new Set<string>();
  const fetch: Fetch = async (url) => {
    if (!url.includes("peek=true")) return Response.json({ status: 410, code: "expired" }, { status: 410 }); // it has begun
    const path = url.split("?")[0]!;
    const fails = path.includes("/last/") && !asked.has(path);
    asked.add(path);
    await settle();
    if (!fails) return new Response("id: 0\n\n", { headers: { "Keelhaul-Looked-Back": "true" } });
    now += 1000; // too late for a repeat at once
    throw new Error("silence");
  };
  const client = new Client({ urls: ["http://a", "http://b"], fetch });
  const keys = [...Array.from({ length: 300 }, (_, i) => `k${i}`), "last"];
  await Promise.all(keys.map((key) => assert.rejects(client.actor("t", key).watch().next(), { code: "expired" })));
});

test("a watch whose spare question waits its turn ends at its signal", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const fetch: Fetch = (_, { signal }) => new Promise((_, reject) => signal.addEventListener("abort", () => reject(signal.reason)));
  const client = new Client({ urls: ["http://a", "http://b"], fetch });
  for (let i = 0; i < 300; i++) void client.actor("t", `k${i}`).watch().next();
  const controller = new AbortController();
  let end: unknown;
  void client.actor("t", "last").watch({ signal: controller.signal }).next().catch((reason) => (end = reason));
  await settle();
  controller.abort("enough");
  await settle();
  assert.equal(end, "enough");
});

test("a stream keeps no old pause as distance", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  let silent = false;
  const fetch: Fetch = async (_, { signal }) => {
    signal.addEventListener("abort", () => (silent = true));
    return new Response(new ReadableStream());
  };
  t.mock.method(performance, "now", () => 0);
  const distance = Object.assign(new Distance(), { ms: 5000 });
  const node = new Node("http://node", () => undefined, fetch, new Identity(["http://node"]), distance);
  const { body } = await node.open({ path: "/" }, { ms: 2000 });
  void body[Symbol.asyncIterator]().next();
  await settle();
  t.mock.timers.tick(2000);
  assert.ok(silent);
});

test("a node is soon found again while none is up", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  t.mock.method(Math, "random", () => 0);
  let now = 0;
  t.mock.method(performance, "now", () => now);
  const backMs = 100_000;
  const fetch: Fetch = async (url) => {
    if (url.startsWith("http://seed/") ? now > 0 : now < backMs) throw new Error("refused");
    if (url.endsWith("/routes")) return Response.json({ urls: { n: "http://other" }, shards: [{ start: 0, host: "n" }] });
    return Response.json({ id: "ours", in_majority: true, position: 1, state: {} });
  };
  const actor = new Client({ urls: ["http://seed"], fetch, timeoutMs: 2 * backMs }).actor("t", "k");
  for (let i = 0; i < 40; i++, await settle()) await actor.read(); // so that it has the routes
  let ended = false;
  now = 1;
  for (void actor.read().finally(() => (ended = true)); !ended; await settle()) {
    now += 100;
    t.mock.timers.tick(100);
  }
  assert.ok(now <= backMs + 4000, `it was found after ${now - backMs} ms`);
});

test("a send that is lost with a kept connection is not repeated unseen", async (t) => {
  const sockets = new Set<unknown>();
  const kept: Step = (response) => (sockets.has(response.socket) ? lose : keep)(response);
  const keep: Step = (response) => (sockets.add(response.socket), script.push(kept), ok(response));
  const lose: Step = (response) => (script.push(problem(403, "forbidden")), response.destroy());
  const script = [kept];
  const { actor } = await serve(t, script);
  // The refusal says nothing of the attempt before it.
  await assert.rejects(async () => {
    for (;;) await actor.send("m", {});
  }, Unknown);
  assert.equal(script.length, 0);
});
