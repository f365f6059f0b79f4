/** What only Node.js can do. */

import type { Fetch } from "./exchange.js";
import { pooled } from "./pool.js";

/**
 * Returns a `fetch` that trusts a cluster's ca.crt, given as text, and no other authority. To follow a rotation of the
 * keys, give a function that reads the file. It is called for each new connection.
 *
 * The built-in one can take an authority only for the whole process, which would let any node vouch for any site.
 */
export function trusting(ca: string | (() => string)): Fetch {
  if (ca && typeof ca !== "function" && !(typeof ca === "string" && ca.includes("-----BEGIN"))) {
    throw new TypeError('trusting() takes the text of ca.crt, as readFileSync(path, "utf8") gives it');
  }
  return pooled(typeof ca === "string" ? () => ca : ca, false);
}
