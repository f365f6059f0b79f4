// Frames: a length, a letter and the content. Reads block, since a handler that reads a collection does not yield.

import { readSync, writeSync } from "node:fs";

export const HEAD = 5;

/** The other end has gone. */
export class Closed extends Error {}

export interface Frame {
  kind: string;
  content: Buffer;
}

export class Pipes {
  constructor(
    readonly source: number,
    readonly sink: number,
  ) {}

  /** A number, if there is one, goes before the text. */
  send(kind: string, text: string, number?: number): void {
    const start = number === undefined ? HEAD : HEAD + 4;
    const frame = Buffer.allocUnsafe(start + Buffer.byteLength(text));
    frame.writeUInt32LE(frame.length - HEAD);
    frame.write(kind, 4);
    if (number !== undefined) frame.writeUInt32LE(number, HEAD);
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
