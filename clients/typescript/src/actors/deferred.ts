// Counts the work that is put off until later. A worker that takes turns never yields, so it would never be done.

import { createHook } from "node:async_hooks";

// process.nextTick is not among them, since console.log uses it.
const KINDS = new Set(["PROMISE", "Microtask", "Timeout", "Immediate", "FSREQCALLBACK"]);

let count = 0;
let counting = false;

/** Rises with each promise, timer and the like, from the first call on. */
export function deferred(): number {
  if (!counting) createHook({ init: (_, kind) => void (KINDS.has(kind) && count++) }).enable();
  counting = true;
  return count;
}
