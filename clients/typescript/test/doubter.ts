// Makes each call that it is given, and prints its outcome. See test/clients/doubters_test.go.

import { createInterface } from "node:readline";
import { Client, Problem, Unavailable } from "keelhaul";

interface Order {
  number: number;
  url: string;
  key: string;
  message: string;
  id: string;
  body: Record<string, string>;
  timeout_ms: number;
  forget: boolean;
}

const clients = new Map<string, Client>();

async function outcomeOf({ url, key, message, id, body, timeout_ms: timeoutMs, forget }: Order): Promise<string> {
  const client = clients.get(url) ?? new Client({ urls: url });
  clients.set(url, client);
  const logbook = client.actor("logbook", key);
  try {
    await (forget ? logbook.forget(id) : logbook.send(message, body, { id, timeoutMs }));
    return "ok";
  } catch (error) {
    if (error instanceof Problem) return error.code;
    return error instanceof Unavailable ? "timeout" : (error as Error).name.toLowerCase();
  }
}

for await (const line of createInterface({ input: process.stdin })) {
  const order = JSON.parse(line) as Order;
  void outcomeOf(order).then((outcome) => console.log(order.number, outcome));
}
