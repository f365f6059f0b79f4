// Makes load for main.go: load.mjs CLIENT SETTINGS. Latency counts from when a send was due, after the first second.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { resolve } from "node:path";
import { setTimeout } from "node:timers/promises";

const { Client } = await import(resolve(process.argv[2], "index.js"));
const { trusting } = await import(resolve(process.argv[2], "node.js"));
const { urls, ca, token_file, callers, rate, seconds, keys } = JSON.parse(process.argv[3]);
const client = new Client({ urls, token: readFileSync(token_file, "utf8"), fetch: trusting(readFileSync(ca, "utf8")) });
const positions = new Map();
const latencies = [];
const start = performance.now();
const end = start + 1000 * seconds;

async function send(due) {
  const key = `s${Math.floor(keys * Math.random() ** 2)}`; // low numbers are the busy ones
  const position = (positions.get(key) ?? 0) + 1;
  positions.set(key, position);
  const ack = await client.actor("shipment", key).send("payment", { cents: 1 });
  assert.ok(ack.position === position && ack.reply.events === position, key);
  if (due > start + 1000) latencies.push(performance.now() - due);
}

async function keepSending() {
  for (let now; (now = performance.now()) < end; ) await send(now);
}

const calls = rate ? [] : Array.from({ length: callers }, keepSending);
for (let due = start; rate && (due -= (1000 * Math.log(Math.random())) / rate) < end; ) {
  while (due > performance.now()) await setTimeout(due - performance.now());
  calls.push(send(due));
}
await Promise.all(calls);
const per = 1000 / (performance.now() - start);

const sends = [...positions.values()].reduce((sum, n) => sum + n);
const sorted = Float64Array.from(latencies).sort();
const [p50_ms, p99_ms] = [0.5, 0.99].map((share) => Number(sorted[Math.floor(share * sorted.length)].toFixed(1)));
console.log(JSON.stringify({ sends, per_second: Math.round(sends * per), p50_ms, p99_ms }));
