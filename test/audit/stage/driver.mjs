// Does with the TypeScript client what libraries.go asks, and says what came of it.
import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";

const settings = JSON.parse(process.argv[1]);
const { Client, KeelhaulError, Refused, Unknown } = await import(`${process.argv[2]}/index.js`);
const { trusting } = await import(`${process.argv[2]}/node.js`);
const client = new Client({ urls: settings.urls, token: settings.token, fetch: trusting(readFileSync(settings.ca, "utf8")) });

async function perform(call) {
  const answer = (status, fields) => console.log(JSON.stringify({ tag: call.tag, status, ...fields }));
  const shipment = client.actor("shipment", call.key);
  try {
    if (call.do === "send") {
      answer(200, await shipment.send(call.message, call.body, { id: call.id, timeoutMs: call.timeout_ms }));
    } else if (call.do === "read") {
      answer(200, await shipment.read({ timeoutMs: call.timeout_ms }));
    } else {
      for await (const turn of shipment.watch({ from: 1 })) answer(200, { turns: [turn] });
    }
  } catch (error) {
    if (error instanceof Refused) answer(422, { code: error.code, position: error.position });
    else if (error instanceof Unknown) answer(0);
    else answer(error instanceof KeelhaulError ? -1 : -2, { detail: String(error) }); // -2 is not documented
  }
}

// Nothing is awaited: the order is the client's to keep.
createInterface({ input: process.stdin }).on("line", (line) => void perform(JSON.parse(line)));
