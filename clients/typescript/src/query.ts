// Finds actors by their values in an index.

import type { CallOptions } from "./actor.js";
import type { Nodes } from "./nodes.js";
import { deadlineAfter } from "./settings.js";

const workMs = 8000; // that a query gets beyond an attempt's usual time. A count may have to read every entry.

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
  readonly #options: CallOptions & { timeoutMs: number };

  constructor(nodes: Nodes, type: string, index: string, where: Where, options: CallOptions & { timeoutMs: number }) {
    const conditions = Object.entries(where).map(([name, value]) => [name, spell(name, value)]);
    const query = conditions.map((condition) => condition.map(encodeURIComponent).join("=")).join("&");
    this.#path = `/v1/indexes/${encodeURIComponent(type)}/${encodeURIComponent(index)}?${query}`;
    this.#nodes = nodes;
    this.#options = options;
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

  #ask<T>(what: string, member: string): Promise<T> {
    const slice = Math.floor(Math.random() * 2 ** 14); // any node will do
    const { timeoutMs, signal } = this.#options;
    const request = { path: `${this.#path}&${what}`, members: [member], slice };
    return this.#nodes.poll<T>(request, workMs, { deadline: deadlineAfter(timeoutMs), signal });
  }
}

function spell(name: string, value: unknown): string {
  if (value instanceof Date) return value.toISOString();
  if (["string", "number", "bigint", "boolean"].includes(typeof value)) return String(value);
  throw new TypeError(`the condition ${name} takes a string, a number, a boolean or a Date, and not ${value}`);
}
