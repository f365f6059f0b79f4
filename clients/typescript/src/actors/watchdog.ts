// Ends a worker that is in an endless loop when its node is killed.
//
// Node.js can learn that a pipe has closed only by reading it. So a thread looks twice a second, and if handlers are
// running it takes over the read of the next byte. It hands that byte to the main thread, or ends the process.

import { Worker } from "node:worker_threads";

const [IDLE, BUSY, READING, HAS_BYTE] = [0, 1, 2, 3];

// It is text, so that it survives a bundler.
const THREAD = `
(async () => {
  const { readSync } = await import("node:fs");
  const { shared, source } = (await import("node:worker_threads")).workerData;
  const byte = Buffer.alloc(1);
  const read = () => {
    try {
      return readSync(source, byte, 0, 1, null);
    } catch (error) {
      return error.code === "EINTR" ? read() : 0;
    }
  };
  setInterval(() => {
    if (Atomics.compareExchange(shared, 0, ${BUSY}, ${READING}) !== ${BUSY}) return;
    if (read() === 0) process.kill(process.pid, "SIGKILL");
    Atomics.store(shared, 1, byte[0]);
    Atomics.store(shared, 0, ${HAS_BYTE});
    Atomics.notify(shared, 0);
  }, 500);
})();`;

export class Watchdog {
  readonly #shared = new Int32Array(new SharedArrayBuffer(8)); // the state, and the byte

  constructor(source: number) {
    new Worker(THREAD, { eval: true, execArgv: [], workerData: { shared: this.#shared, source } }).unref();
  }

  /** Lets the thread read, until {@link reclaim}. */
  lend(): void {
    Atomics.store(this.#shared, 0, BUSY);
  }

  /** If the thread has begun to read, this waits for its byte and returns it. */
  reclaim(): number | undefined {
    if (Atomics.compareExchange(this.#shared, 0, BUSY, IDLE) === BUSY) return undefined;
    while (Atomics.load(this.#shared, 0) === READING) Atomics.wait(this.#shared, 0, READING);
    Atomics.store(this.#shared, 0, IDLE);
    return Atomics.load(this.#shared, 1);
  }
}
