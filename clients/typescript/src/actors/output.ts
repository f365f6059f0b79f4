// A worker's standard output and error, which it shares with its node.

import { writeSync } from "node:fs";

/** Has writes wait for a full pipe. Node.js would leave the rest, and all later output, to an idle event loop. */
export function printAtOnce(): void {
  for (const stream of [process.stdout, process.stderr]) {
    // Node.js has made the pipe non-blocking for the node too.
    (stream as { _handle?: { setBlocking?(on: boolean): void } })._handle?.setBlocking?.(true);
    stream.write = (chunk: string | Uint8Array, encoding?: BufferEncoding | Function, done?: Function): boolean => {
      const given = typeof encoding === "string" ? encoding : undefined;
      writeAll(stream.fd, typeof chunk === "string" ? Buffer.from(chunk, given) : chunk);
      (typeof encoding === "function" ? encoding : done)?.(null);
      return true;
    };
  }
}

function writeAll(fd: number, bytes: Uint8Array): void {
  for (let done = 0; done < bytes.length; ) {
    try {
      done += writeSync(fd, bytes, done);
    } catch (error) {
      // Another worker that is starting can make it non-blocking. A broken log fails no turn.
      if (!["EAGAIN", "EINTR"].includes((error as NodeJS.ErrnoException).code ?? "")) return;
    }
  }
}
