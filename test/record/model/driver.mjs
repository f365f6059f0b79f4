// Sends with the TypeScript client what more.go asks for.
import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";
const s = JSON.parse(process.argv[2]);
const { Client, KeelhaulError, Problem, Unknown } = await import(`${s.root}/clients/typescript/dist/index.js`);
const { trusting } = await import(`${s.root}/clients/typescript/dist/node.js`);
const client = new Client({ urls: s.urls, ...(s.token ? { token: s.token, fetch: trusting(() => readFileSync(s.ca, "utf8")) } : {}) });
async function perform(call) {
  let a;
  try {
    a = { status: 200, ...(await client.actor("cell", call.key).send(call.message, call.body, { id: call.id, timeoutMs: call.ms })) };
  } catch (e) {
    if (e instanceof Unknown) a = { status: 0, detail: String(e) };
    else if (e instanceof Problem && e.status !== 503) a = { status: e.status, code: e.code, detail: e.detail, position: e.position };
    else a = { status: e instanceof KeelhaulError ? 499 : -2, detail: String(e) };
  }
  console.log(JSON.stringify({ seq: call.seq, ...a }, (_, v) => (typeof v === "bigint" ? Number(v) : v)));
}
createInterface({ input: process.stdin }).on("line", (line) => void perform(JSON.parse(line))).on("close", () => process.exit(0));
