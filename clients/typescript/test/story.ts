// Does each step that it is given, and prints what it was told. See test/clients/story_test.go.

import { Client, Problem } from "keelhaul";

interface Shipment {
  state: { paid_cents: number };
  messages: { payment: { body: { cents: number }; reply: unknown } };
}

const [urls = "", key = "", ...steps] = process.argv.slice(2);
const client = new Client({ urls: urls.split(",") });
const box = client.actor<Shipment>("shipment", key);

async function perform(step: string, number: number): Promise<number[]> {
  const positions: number[] = [];
  switch (step) {
    case "pay":
      return [(await box.send("payment", { cents: number })).position];
    case "crowd": {
      const others = Array.from({ length: number }, (_, i) => client.actor<Shipment>("shipment", `${key}-${i}`));
      return Promise.all(others.map(async (other) => (await other.send("payment", { cents: 1 })).position));
    }
    case "erase":
      positions.push((await box.erase({ id: String(number) })).position);
      for await (const turn of box.history()) if (turn.erased) positions.push(turn.position);
      return positions;
    case "read": {
      const now = await box.read();
      return [now.position, now.state.paid_cents];
    }
    case "history":
      for await (const turn of box.history({ from: number })) positions.push(turn.position);
      return positions;
    default:
      for await (const turn of box.watch({ from: number || undefined })) return [turn.position];
      return [];
  }
}

for (const [step = "", number = "0"] of steps.map((step) => step.split("="))) {
  const told = await perform(step, Number(number)).catch((error: Error) => [
    error instanceof Problem ? error.code : error.name.toLowerCase(),
  ]);
  console.log([step, ...told].join(" "));
}
