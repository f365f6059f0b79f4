// Frames: a length, a letter and the content. Reads block, since a handler that reads a collection does not yield.

import { readSync, writeSync } from "node:fs";

export const HEAD = 5;

/** The other end has gone. */
export class Closed extends Error {}

export interface Frame {
  kind: string;
  content: Buffer;
}

/** Nobody knows any more whose bytes are next in the pipes, so the worker must end. */
export class OutOfStep extends Error {}

export class Pipes {
  #queries = 0;
  // A time-out of node:vm can come anywhere, and runs no `finally`. So this is set before a query's first byte, and
  // only its own result clears it.
  #unanswered = false;

  constructor(
    readonly source: number,
    readonly sink: number,
  ) {}

  /** Takes the numbers of the frame and the step whose query it is. */
  ask(frame: number, step: number, query: string): string {
    this.check();
    this.#queries = (this.#queries + 1) % 2 ** 32;
    const label = [frame, step, this.#queries];
    this.#unanswered = true;
    this.send("R", query, ...label);
    const { kind, content } = this.receive();
    if (kind !== "R" || label.some((number, i) => content.readUInt32LE(4 * i) !== number)) {
      throw new OutOfStep("a read of a collection got the answer to another");
    }
    this.#unanswered = false;
    return content.toString("utf8", 4 * label.length);
  }

  check(): void {
    if (this.#unanswered) throw new OutOfStep("a read of a collection was interrupted");
  }

  /** The numbers go before the text. */
  send(kind: string, text: string, ...numbers: number[]): void {
    const start = HEAD + 4 * numbers.length;
    const frame = Buffer.allocUnsafe(start + Buffer.byteLength(text));
    frame.writeUInt32LE(frame.length - HEAD);
    frame.write(kind, 4);
    for (const [i, number] of numbers.entries()) frame.writeUInt32LE(number, HEAD + 4 * i);
    frame.write(text, start);
    for (let done = 0; done < frame.length; ) done += transfer(() => writeSync(this.sink, frame, done));
  }

  /** Reads no more than the frame. */
  receive(): Frame {
    const head = this.#fill(Buffer.allocUnsafe(HEAD));
    return { kind: head.toString("latin1", 4), content: this.#fill(Buffer.allocUnsafe(head.readUInt32LE())) };
  }

  #fill(buffer: Buffer): Buffer {
    for (let done = 0; done < buffer.length; ) {
      done += transfer(() => readSync(this.source, buffer, done, buffer.length - done, null));
    }
    return buffer;
  }
}

function transfer(move: () => number): number {
  let moved: number;
  try {
    moved = move();
  } catch (error) {
    const { code } = error as NodeJS.ErrnoException;
    if (code === "EINTR") return 0;
    throw code === "EPIPE" ? new Closed() : error;
  }
  if (moved === 0) throw new Closed();
  return moved;
}
