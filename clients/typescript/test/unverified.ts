// Run by test/clients, against a node that cannot compare this event with the first: unverified.js URL

import assert from "node:assert/strict";
import { Client, Problem } from "keelhaul";

const client = new Client({ urls: process.argv.slice(2), timeoutMs: 60_000 });
await assert.rejects(client.actor("shipment", "box").send("charge", { Fee: { Cents: 900 } }, { id: "e" }), (error) => {
  assert.ok(error instanceof Problem);
  assert.deepEqual([error.code, error.first?.position, error.first?.reply], ["id_unverified", 1, "charged"]);
  return true;
});
