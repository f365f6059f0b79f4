import type { z } from "zod";

import { Codec, type Schema } from "./codec.js";
import { quote } from "./forms.js";
import type { Turn } from "./turn.js";

/**
 * Items that each actor keeps beside its state, ordered by key. A turn pays only for those that it touches.
 * Changes are part of the turn, which sees them at once. Each read is a round trip to the node.
 */
export class Collection<S = unknown, V extends Schema = Schema> {
  readonly value: Codec<V>;

  constructor(
    readonly actor: string,
    readonly name: string,
    value: V,
  ) {
    this.value = new Codec(value, `a value of the collection "${name}"`);
  }

  /** Returns a copy: to change it, put it back. */
  get(t: Turn<S>, key: string): z.output<V> | undefined {
    const result = t.effects.query(this.#about(t, "get", key));
    return result === "-" ? undefined : this.value.load(result.slice(1));
  }

  put(t: Turn<S>, key: string, value: z.input<V>): void {
    t.effects.add(`{${this.#about(t, "put", key)},"body":${this.value.dumpInput(value)}}`);
  }

  delete(t: Turn<S>, key: string): void {
    t.effects.add(`{${this.#about(t, "delete", key)}}`);
  }

  count(t: Turn<S>): number {
    return Number(t.effects.query(this.#about(t, "len", "")));
  }

  /** Returns up to `limit` items, at most 1,000, from the key `start` or the first after it. */
  scan(t: Turn<S>, { start = "", limit }: { start?: string; limit: number }): [string, z.output<V>][] {
    const items: [string, z.output<V>][] = [];
    for (;;) {
      const query = `${this.#about(t, "scan", start)},"limit":${BigInt(limit - items.length)}`;
      const [more, ...lines] = t.effects.query(query).split("\n");
      for (const line of lines) {
        const [key, value] = line.split("\t") as [string, string];
        items.push([JSON.parse(key), this.value.load(value)]);
      }
      if (more !== "+") return items;
      start = `${items.at(-1)![0]}\0`;
    }
  }

  #about(t: Turn<S>, verb: string, key: string): string {
    if (t.type !== this.actor) {
      throw new TypeError(`the collection "${this.name}" is of "${this.actor}", not of "${t.type}"`);
    }
    return `"do":"${verb}","name":${quote(this.name)},"key":${quote(key)}`;
  }
}
