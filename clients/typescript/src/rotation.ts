import { lookup } from "node:dns/promises";
import { type Fetch, Silence } from "./exchange.js";
import { pooled } from "./pool.js";
import { proxyFor } from "./proxy.js";

/**
 * The global `fetch`, but for a name of several nodes at which that has failed. It would keep to the name's first
 * address, so our own connections take over, which go round them all. If those fail it gets its turn again, since it may know a proxy.
 * It does not read $HTTPS_PROXY, so what must go through that always takes our own.
 */
export function defaultFetch(): Fetch {
  const [builtIn, own]: [Fetch, Fetch] = [globalThis.fetch, pooled(() => "", true)];
  const chosen = new Map<string, Fetch>();
  const proxied = new Map<string, boolean>();
  return async (url, init) => {
    const { origin, hostname } = new URL(url);
    if (!proxied.has(origin)) proxied.set(origin, proxyFor(new URL(origin)) !== "");
    if (proxied.get(origin)) return own(url, init);
    const fetch = chosen.get(origin) ?? builtIn;
    const change = async () => {
      const all = await lookup(hostname, { all: true }).catch(() => []);
      const several = all.filter(({ family }) => family === all[0]?.family).length > 1;
      chosen.set(origin, several && fetch === builtIn ? own : builtIn);
    };
    try {
      const response = await fetch(url, init);
      if (response.status === 503 && response.headers.get("Connection") === "close") void change(); // "ask another node"
      return response;
    } catch (error) {
      if (init.signal.reason instanceof Silence || (fetch === own && !init.signal.aborted)) void change();
      throw error;
    }
  };
}
