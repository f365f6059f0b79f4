// Run by test/clients, which kills and pauses nodes meanwhile: many_actors.js CA SEND_TOKEN READ_TOKEN ACTORS URL
//
// It sends until its standard input ends, prints a line for each turn, and fails at a wrong answer.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { setTimeout } from "node:timers/promises";
import { Client } from "keelhaul";
import { trusting } from "keelhaul/node";

const [ca, sendToken, readToken, actors, ...urls] = process.argv.slice(2);
const fetch = trusting(readFileSync(ca!, "utf8"));
const sender = new Client({ urls, fetch, token: sendToken, timeoutMs: 120_000 });
const reader = new Client({ urls, fetch, token: readToken, timeoutMs: 120_000 });

async function pay(key: string) {
  const [box, view] = [sender.actor("shipment", key), reader.actor("shipment", key)];
  const ids: string[] = [];
  for (let n = 1; !process.stdin.readableEnded; n++) {
    const id = `pay/"€${n}`;
    const { position, reply } = await box.send("payment", { cents: n }, { id });
    assert.deepEqual([position, reply], [n, { events: n }]);
    ids.push(id);
    if (n % 5 === 0) {
      // These share batches with the other actors' payments, and fail alone.
      await assert.rejects(box.send("payment", { cents: n + 1 }, { id }), { code: "id_reused" });
      const outOfReach = sender.actor("account", `${key}/${n}`).send("settle", {});
      await assert.rejects(outOfReach, (error: Error) => `${error} ${error.cause}`.includes("forbidden"));
      assert.equal(((await view.read()).state as { paid_cents: number }).paid_cents, (n * (n + 1)) / 2);
    }
    console.log(key);
    await setTimeout(20);
  }
  const history = [];
  for await (const turn of view.history()) history.push(turn.id);
  assert.deepEqual(history, ids);
  assert.ok((await box.send("payment", { cents: ids.length }, { id: ids.at(-1) })).duplicate);
}

process.stdin.resume();
await Promise.all(Array.from({ length: Number(actors) }, (_, i) => pay(`ts/ö "${i}`)));
