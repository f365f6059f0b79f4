// A provider's connections. In HTTP/1 only their order says which answer is whose. So a faulty server's extra answer
// would go to the next call on that connection, and one debit would be told how another has ended.

import http from "node:http";
import https from "node:https";

interface Dispatcher {
  dispatch(options: object, handler: unknown): boolean;
}

/** Has `fetch` and node:http open a connection for each request, unless it names a dispatcher or an agent. */
export function useNoConnectionTwice(): void {
  for (const agent of [http.globalAgent, https.globalAgent]) Object.assign(agent, { keepAlive: false });
  void globalThis.Headers; // loads fetch, which then has its dispatcher
  const globals = globalThis as unknown as Record<symbol, Dispatcher>;
  for (const name of Object.getOwnPropertySymbols(globalThis)) {
    if (!name.description?.startsWith("undici.globalDispatcher.")) continue;
    const dispatcher = globals[name]!;
    const dispatch = dispatcher.dispatch.bind(dispatcher);
    dispatcher.dispatch = (options, handler) => dispatch({ ...options, reset: true }, handler);
  }
}
