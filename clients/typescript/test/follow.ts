// Prints shipments' turns from the feed. See test/clients/feed_test.go.

import { Client } from "keelhaul";

interface Shipment {
  state: { events: number };
  messages: {};
}

const client = new Client({ urls: process.argv[2]!.split(","), timeoutMs: 120_000 });
// It begins again from its cursor now and then, as after a restart.
for (let cursor: string | undefined; ; ) {
  for await (const page of client.feed<Shipment>("shipment", { cursor, start: "copy", states: true, limit: 50 })) {
    for (const { key, turn, state_position, state } of page.changes) {
      console.log(`${key} ${turn?.position ?? 0} ${state_position} ${state!.events}`);
    }
    cursor = page.cursor;
    if (page.changes.length % 2) break;
  }
}
