// Run by test/clients, which kills and pauses nodes meanwhile: bursts.js CA SEND_TOKEN READ_TOKEN ACTORS URL
//
// It sends bursts with repeats among them, which travel as chains. An actor's Nth message must have its Nth turn.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { setTimeout } from "node:timers/promises";
import { Client } from "keelhaul";
import { trusting } from "keelhaul/node";

const burst = 24;
const [ca, token, , actors, ...urls] = process.argv.slice(2);
const client = new Client({ urls, fetch: trusting(readFileSync(ca!, "utf8")), token, timeoutMs: 120_000 });

async function pay(key: string) {
  const box = client.actor("shipment", key);
  for (let first = 1; !process.stdin.readableEnded; first += burst) {
    const numbers = Array.from({ length: burst }, (_, i) => first + i);
    if (first > 1) numbers.splice(first % 23, 0, first - 1, first - 2);
    const acks = await Promise.all(numbers.map((n) => box.send("payment", { cents: n }, { id: `${n}` })));
    assert.deepEqual(
      acks.map(({ position, duplicate }) => [position, duplicate]),
      numbers.map((n) => [n, n < first]),
    );
    console.log(key);
    await setTimeout(100);
  }
}

process.stdin.resume();
await Promise.all(Array.from({ length: Number(actors) }, (_, i) => pay(`ts/${i}`)));
