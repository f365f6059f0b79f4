// A worker's life.

import { writeSync } from "node:fs";
import { Socket } from "node:net";

import { identify } from "./build.js";
import { useNoConnectionTwice } from "./connections.js";
import { hello } from "./manifest.js";
import { stubs } from "./messages.js";
import { printAtOnce } from "./output.js";
import { Closed, type Frame, HEAD, OutOfStep, Pipes } from "./pipes.js";
import { type Part, Program } from "./program.js";
import { withholdMessages } from "./uncaught.js";
import { watch } from "./watchdog.js";

const [FROM_NODE, TO_NODE, STEP_FILE, LIFELINE] = [3, 4, 5, 6];

class Aborted extends Error {}

/**
 * Serves actor types, and the services that have providers here, to the node that has started this process.
 * Call it last. A worker that takes turns never returns from it, and runs no timer or promise.
 */
export function serve(...parts: Part[]): void {
  const program = new Program(parts);
  if (process.env._KEELHAUL_WORKER === undefined) {
    hello(program.actors, program.services, stubs); // for the errors in its declarations
    console.error(`A node runs this program. Try: keelhaul-node dev ${process.argv[1]}`);
    process.exit(1);
  }
  for (const signal of ["SIGINT", "SIGTERM"]) process.on(signal, () => {}); // a stopping node needs its workers
  const greeting = hello(program.actors, program.services, stubs, identify());
  delete process.env._KEELHAUL_WORKER;
  printAtOnce();
  withholdMessages();
  const pipes = new Pipes(FROM_NODE, TO_NODE);
  orExit(() => {
    pipes.send("H", greeting);
    const first = pipes.receive();
    watch(LIFELINE); // no sooner, so that a worker is ready as early as can be
    if (first.kind === "S") takeSteps(program, pipes, first);
    else makeCalls(program, pipes, first);
  });
}

function orExit<T>(work: () => T): T {
  try {
    return work();
  } catch (error) {
    if (error instanceof Closed) process.exit(0);
    if (!(error instanceof OutOfStep)) throw error;
    console.error(`keelhaul: this worker ends, since ${error.message}`);
    process.exit(1);
  }
}

function takeSteps(program: Program, pipes: Pipes, first: Frame): never {
  const noted = Buffer.alloc(4);
  const note = (step: number) => {
    noted.writeUInt32LE(step);
    writeSync(STEP_FILE, noted, 0, 4, 0);
  };
  for (let frame = first; ; frame = pipes.receive()) {
    if (frame.kind !== "S") throw new OutOfStep("it got another frame than one of steps");
    program.takeSteps(frame.content, note, pipes);
  }
}

function makeCalls(program: Program, pipes: Pipes, first: Frame): void {
  useNoConnectionTwice();
  const underWay = new Map<number, AbortController>();
  const take = ({ kind, content }: Frame) => {
    const number = content.readUInt32LE();
    if (kind !== "C") return underWay.get(number)?.abort(new Aborted("the attempt ran out of time, or was called off"));
    const control = new AbortController();
    underWay.set(number, control);
    void program.attempt(content.toString("utf8", 4), control.signal).then((answer) => {
      underWay.delete(number);
      orExit(() => pipes.send("C", answer, number));
    });
  };
  let unread = Buffer.alloc(0);
  const source = new Socket({ fd: FROM_NODE, readable: true, writable: false });
  source.on("close", () => process.exit(0));
  source.on("data", (chunk) => {
    unread = Buffer.concat([unread, chunk]);
    while (unread.length >= HEAD && unread.length >= HEAD + unread.readUInt32LE()) {
      const end = HEAD + unread.readUInt32LE();
      take({ kind: unread.toString("latin1", 4, HEAD), content: unread.subarray(HEAD, end) });
      unread = unread.subarray(end);
    }
  });
  take(first);
}
