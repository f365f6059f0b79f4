// Prints what some queries find. See test/clients/index_test.go.

import { Client } from "keelhaul";

const client = new Client({ urls: process.argv[2]!.split(","), timeoutMs: 120_000 });
const held = client.find("shipment", "status", { eq: "held & sealed+ü" });
const [keys, due] = [new Set<string>(), [] as string[]];
for await (const { key } of held) keys.add(key);
for await (const { key, value } of client.find("shipment", "status", { gt: "eta-1", lte: "eta-3" })) {
  due.push(`${key}=${value}`);
}
console.log(`${await held.count()} ${keys.size}\n${due.join(" ")}`);
