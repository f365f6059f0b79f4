// Ends a worker whose node has been killed, even if a handler or a provider is in an endless loop.

import { Worker } from "node:worker_threads";

// It is text, so that it survives a bundler.
const THREAD = `
(async () => {
  const { Socket } = await import("node:net");
  const { workerData: fd } = await import("node:worker_threads");
  const end = () => process.kill(process.pid, "SIGKILL");
  new Socket({ fd, writable: false }).on("error", end).on("close", end).resume();
})();`;

/** Has a thread wait for the end of a socket that only the node holds open. */
export function watch(socket: number): void {
  new Worker(THREAD, { eval: true, execArgv: [], workerData: socket }).unref();
}
