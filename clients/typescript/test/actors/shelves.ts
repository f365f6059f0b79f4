// Actors whose items have their own keys in them, and whose reads can be interrupted at any line of the library.
// For that, the test has put a call of `eachLine` after each of its statements.

import vm from "node:vm";

import * as kh from "keelhaul/actors";
import { z } from "zod";

const shelf = kh.actor("shelf", z.object({ owner: z.string().default("") }));
const items = shelf.collection("items", z.string());
const Seen = z.object({ interrupted: z.boolean(), items: z.array(z.string().nullable()) });

shelf.on("look", { body: z.object({ line: z.int() }), reply: Seen }, (t, { line }) => {
  let left = line;
  const eachLine = () => {
    if (--left === 0) for (;;); // until the time-out, which runs no `finally`
  };
  t.state.owner = t.key;
  for (const name of "ab") items.put(t, name, `${t.key}/${name}`);
  const read = () => {
    Object.assign(globalThis, { eachLine });
    items.get(t, "a");
  };
  let interrupted = false;
  try {
    if (line) vm.runInNewContext("read()", { read }, { timeout: 50 });
  } catch {
    interrupted = true;
  }
  Object.assign(globalThis, { eachLine: undefined });
  return { interrupted, items: [items.get(t, "b") ?? null, items.get(t, "a") ?? null] };
});

kh.serve(shelf);
