// Work that is put off until later. A worker that takes turns never yields, so a step must do it, or fail.

import { createHook } from "node:async_hooks";

// A tick comes here only by a reference to process.nextTick that was taken before the step.
const WAITS = new Set([
  ...["PROMISE", "Microtask", "TickObject", "Timeout", "Immediate"],
  ...["FSREQCALLBACK", "GETADDRINFOREQWRAP", "QUERYWRAP", "TCPCONNECTWRAP", "PIPECONNECTWRAP", "PROCESSWRAP"],
]);

let count = 0;
let counting = false;
/** Those of node:crypto and node:zlib serve their synchronous functions too. Only a callback tells them apart. */
const jobs: { ondone?: unknown; cb?: unknown }[] = [];

function note(_: number, kind: string, __: number, resource: object): void {
  if (WAITS.has(kind)) count++;
  else if (ticks && (kind === "ZLIB" || kind.endsWith("REQUEST"))) jobs.push(resource);
}

/** Rises with each promise, timer and the like, from the first call on. */
export function deferred(): number {
  if (!counting) createHook({ init: note }).enable();
  counting = true;
  for (let job; (job = jobs.pop()); ) if (job.ondone || job.cb) count++;
  return count;
}

let ticks: (() => void)[] | undefined;

function queueTick(callback: (...args: unknown[]) => void, ...args: unknown[]): void {
  if (ticks) ticks.push(() => callback(...args));
  else process.nextTick(callback, ...args); // somebody has kept this function
}

/**
 * Runs some work, and then all that it has left to process.nextTick, as Node.js would before anything else.
 * Streams and loggers use ticks unasked, and stall if one is dropped. So they all run even if something has thrown.
 */
export function withTicks<T>(work: () => T): T {
  const [outerTicks, outerQueue] = [ticks, process.nextTick];
  const errors: unknown[] = [];
  let result!: T;
  ticks = [() => (result = work())];
  process.nextTick = queueTick;
  for (const tick of ticks) {
    try {
      tick();
    } catch (error) {
      errors.push(error);
    }
  }
  [ticks, process.nextTick] = [outerTicks, outerQueue];
  if (errors.length) throw errors[0];
  return result;
}
