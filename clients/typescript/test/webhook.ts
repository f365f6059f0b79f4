// Run by test/clients, against a node that has the orders of test/early: webhook.js URL

import assert from "node:assert/strict";
import { gzipSync } from "node:zlib";
import { Client, NotYet } from "keelhaul";

const client = new Client({ urls: process.argv.slice(2), timeoutMs: 60_000 });
const [events, order] = [client.webhook("order", "event"), client.actor("order", "typescript")];
const event = '{"id": "e1", "new": null, "data": {"order": "typescript", "cents": 9007199254740993, "memo": null}}';
await assert.rejects(events.send(Buffer.from(event)), NotYet);
await order.send("open", {});
// The first takes longer to read, and must keep its place.
await Promise.all([events.send(gzipSync(`\ufeff${event}`)), events.send({ id: "e2", data: { order: "typescript" } })]);
assert.ok((await events.send(Buffer.from(event))).duplicate);
await assert.rejects(events.send(Buffer.from(event), { id: "other" }), /takes its id/);
await assert.rejects(events.send({ id: "e3" }), /takes its key/);
await assert.rejects(events.send(Buffer.from(event.slice(0, -1))), /not JSON/);
await assert.rejects(events.send(gzipSync(" ".repeat(2 << 20))), /too_large/);
assert.deepEqual((await order.read()).state, { open: true, events: ["e1", "e2"], cents: 9007199254740993n });
