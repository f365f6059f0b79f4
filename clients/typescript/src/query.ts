// Finds actors by their values in an index.

import { escaped, segment } from "./call.js";
import type { Limit, Nodes } from "./nodes.js";

const workMs = 8000; // that a query gets beyond an attempt's usual time. A count may have to read every entry.
const [longText, sortedBytes] = [2048, 256]; // A text of more bytes goes as its first so many and its hash, to fit a URL.

type Value = string | number | bigint | boolean | Date;

/** The values of an index that meet all of these conditions. One that is there must not be undefined. */
export interface Where {
  eq?: Value;
  gt?: Value;
  gte?: Value;
  lt?: Value;
  lte?: Value;
  prefix?: string;
}

/** An actor's key, the position of its latest turn, and its value, unless that is the one that was asked for. */
export interface Found {
  key: string;
  position: number;
  value?: Exclude<Value, Date>;
}

/** The actors that have some values in an index. Iterate over it, or `count` it: each asks the cluster anew. */
export class Query implements AsyncIterable<Found> {
  readonly #nodes: Nodes;
  readonly #path: string;
  readonly #conditions: (readonly [name: string, value: string])[];
  readonly #limit: () => Limit;

  constructor(nodes: Nodes, type: string, index: string, where: Where, limit: () => Limit) {
    this.#conditions = Object.entries(where).map(([name, value]) => [name, spell(name, value)]);
    this.#path = `/v1/indexes/${segment("an actor's type", type)}/${segment("an index's name", index)}`;
    this.#nodes = nodes;
    this.#limit = limit;
  }

  async *[Symbol.asyncIterator](): AsyncGenerator<Found, void> {
    let page: { actors: Found[]; cursor?: string } | undefined;
    do {
      page = await this.#ask<NonNullable<typeof page>>(`cursor=${encodeURIComponent(page?.cursor ?? "")}`, "actors");
      yield* page.actors;
    } while (page.cursor);
  }

  /** Counts the actors without fetching them. */
  async count(): Promise<number> {
    return (await this.#ask<{ count: number }>("count=true", "count")).count;
  }

  async #ask<T>(what: string, member: string): Promise<T> {
    const slice = Math.floor(Math.random() * 2 ** 14); // any node will do
    const query = (await Promise.all(this.#conditions.map(parameter))).join("&");
    return this.#nodes.poll<T>({ path: `${this.#path}?${query}&${what}`, members: [member], slice }, workMs, this.#limit());
  }
}

async function parameter([name, value]: readonly [string, string]): Promise<string> {
  const [plain, text] = [`${escaped("a condition", name)}=${escaped(name, value)}`, new TextEncoder().encode(value)];
  if (name !== "eq" || text.length <= longText) return plain;
  const bytes = [...text.subarray(0, sortedBytes), ...new Uint8Array(await crypto.subtle.digest("SHA-256", text))];
  return `eq_hashed=${bytes.map((byte) => byte.toString(16).padStart(2, "0")).join("")}`;
}

function spell(name: string, value: unknown): string {
  if (value instanceof Date) return value.toISOString();
  // String would pad a large number's shortest digits with zeros, which makes it another integer.
  if (typeof value === "number" && Number.isInteger(value) && Math.abs(value) < 1e21) return String(BigInt(value));
  if (["string", "number", "bigint", "boolean"].includes(typeof value)) return String(value);
  throw new TypeError(`the condition ${name} takes a string, a number, a boolean or a Date, and not ${value}`);
}
