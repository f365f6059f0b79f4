/** What only Node.js can do. */

import type { IncomingMessage } from "node:http";
import { Agent, request } from "node:https";
import type { Fetch } from "./exchange.js";

/**
 * Returns a `fetch` that trusts a cluster's ca.crt, given as text, and no other authority.
 *
 * The built-in one can take an authority only for the whole process, which would let any node vouch for any site.
 */
export function trusting(ca: string): Fetch {
  const agent = new Agent({ ca, keepAlive: true });
  return async (url, { body, ...init }) => {
    const answer = await new Promise<IncomingMessage>((resolve, reject) => {
      // With a string for a body, Node would write the headers as UTF-8 too, and so encode an id twice.
      request(url, { ...init, agent }, resolve).on("error", reject).end(Buffer.from(body ?? ""));
    });
    const headers = Object.entries(answer.headers).map(([name, value]) => [name, String(value)]);
    return new Response(answer, { status: answer.statusCode, headers: Object.fromEntries(headers) });
  };
}
