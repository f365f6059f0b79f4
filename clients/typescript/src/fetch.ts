import type { Fetch } from "./exchange.js";

/** What a client uses unless it is given one, where nothing can choose among a name's addresses. Node.js has rotation.ts. */
export const defaultFetch = (): Fetch => globalThis.fetch;
