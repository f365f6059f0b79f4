// Prints a listing, a collection and what is pending. See test/clients/browse_test.go.

import { readFileSync } from "node:fs";
import { Client } from "keelhaul";
import { trusting } from "keelhaul/node";

async function all<T>(entries: AsyncIterable<T>): Promise<T[]> {
  const list: T[] = [];
  for await (const entry of entries) list.push(entry);
  return list;
}

const [urls, ca, token] = process.argv.slice(2) as [string, string, string];
const client = new Client({ urls: urls.split(","), token, fetch: trusting(readFileSync(ca, "utf8")), timeoutMs: 120_000 });
const locker = client.actor("locker", "a&b+0");
const words = [
  new Set((await all(client.list("locker"))).map(({ key }) => key)).size,
  (await all(client.list("locker", { prefix: "a&b+1099" }))).map(({ key }) => key),
  new Set((await all(locker.items("slots"))).map(({ key }) => key)).size,
  (await all(locker.items<number>("slots", { after: "a&b+998" }))).map(({ key, value }) => `${key}=${value}`),
  (await locker.pending()).timers.map(({ name, every_ms }) => `${name} ${every_ms}`),
  (await all(locker.history()))[0]!.sent_by,
];
console.log(words.join(" "));
