// An actor type's declaration.

import type { z } from "zod";

import { Codec, type Schema } from "./codec.js";
import { Collection } from "./collection.js";
import { DeclarationError } from "./errors.js";
import { quote } from "./forms.js";
import { type Answer, Message, type Sequel } from "./messages.js";
import type { Turn } from "./turn.js";

export interface Handler {
  name: string;
  run(t: Turn<unknown>, message: unknown, answer?: Answer<unknown>): unknown;
  body: Codec;
  reply?: Codec;
  result?: Codec;
  internal: boolean;
  forgetId: boolean;
}

/** The values that an index of each kind takes. */
export interface Indexed {
  text: string;
  integer: number | bigint;
  number: number;
  boolean: boolean;
  time: Date | string;
}

export interface Index {
  name: string;
  version: number;
  kind: keyof Indexed;
  value(state: unknown): unknown;
}

export interface MessageOptions<M extends Schema, R extends Schema | undefined> {
  body: M;
  reply?: R;
  /** Only actors and timers can send it. */
  internal?: boolean;
  /** A client's id is remembered only for the cluster's retention, and not for the actor's life. */
  forgetId?: boolean;
}

/** Unlike `void` alone, it takes no function that returns something, such as a promise. */
type Nothing = void | undefined;

/** An actor type. Its name and those of its messages are in URLs and on the disk, and must not change. */
export class Actor<S extends Schema = Schema> {
  readonly state: Codec<S>;
  readonly earlier: { codec: Codec; upgrade(old: unknown): unknown }[] = [];
  readonly handlers: Handler[] = [];
  readonly collections: { name: string; value: Codec }[] = [];
  readonly indexes: Index[] = [];

  constructor(
    readonly name: string,
    state: S,
    readonly feed: boolean,
  ) {
    this.state = new Codec(state, `the state of "${name}"`);
  }

  /**
   * Declares a message with its handler. That throws `Refuse` to consume the message and change nothing, or `NotYet`.
   * Any other error fails the turn, and the message can be tried again.
   */
  on<M extends Schema, R extends Schema | undefined = undefined>(
    name: string,
    { body, reply, internal = false, forgetId = false }: MessageOptions<M, R>,
    handler: (t: Turn<z.output<S>>, message: z.output<M>) => NoInfer<R extends Schema ? z.input<R> : Nothing>,
  ): Message<M, R> {
    const message = new Message(this.name, name, body, reply as R);
    const run = synchronous(handler, `the handler of "${name}"`);
    this.handlers.push({ name, run, body: message.body, reply: message.reply, internal, forgetId });
    return message;
  }

  /** Declares a sequel: the handler that gets what has come of a question or a call. */
  onAnswer<M extends Schema, R extends Schema>(
    name: string,
    schemas: { body: M; answer: R },
    handler: (t: Turn<z.output<S>>, message: z.output<M>, answer: Answer<z.output<R>>) => Nothing,
  ): Sequel<M, R> {
    const body = new Codec(schemas.body, `${this.name}'s sequel "${name}"`);
    const result = new Codec(schemas.answer, `the answer to ${this.name}'s "${name}"`);
    const run = synchronous(handler, `the sequel "${name}"`);
    this.handlers.push({ name, run, body, result, internal: true, forgetId: false });
    return (message) => ({ actor: this.name, json: `"then":${quote(name)},"note":${body.dumpInput(message)}` });
  }

  /** Gives each actor of the type a collection, which is the place for whatever grows. */
  collection<V extends Schema>(name: string, value: V): Collection<z.output<S>, V> {
    const collection = new Collection<z.output<S>, V>(this.name, name, value);
    this.collections.push(collection);
    return collection;
  }

  /**
   * Declares a function of the state, by whose value clients can find actors. Null leaves an actor out.
   * It must depend on the state alone. Raise the version whenever it would give some state another value.
   */
  index<K extends keyof Indexed>(
    name: string,
    { kind, version = 1 }: { kind: K; version?: number },
    value: (state: z.output<S>) => Indexed[K] | null,
  ): void {
    this.indexes.push({ name, version, kind, value: synchronous(value, `the index "${name}"`) });
  }

  /**
   * Declares how the present state is made of one that was stored at an earlier version, under the schema `old`.
   * A type starts at version 1, and is at the one after its last migration. Keep every migration.
   */
  migrate<Old extends Schema>(version: number, old: Old, upgrade: (old: z.output<Old>) => z.input<S>): void {
    const next = this.earlier.length + 1;
    if (version !== next) {
      throw new DeclarationError(`"${this.name}" needs migrate(${next}) next: give one for each version, in order`);
    }
    const codec = new Codec(old, `the state of "${this.name}" at version ${version}`);
    this.earlier.push({ codec, upgrade: synchronous(upgrade, `the migration of "${this.name}"`) });
  }
}

/** Declares an actor type. Every field of its state needs a default. With `feed`, programs can follow its turns. */
export function actor<S extends Schema>(name: string, state: S, { feed = false } = {}): Actor<S> {
  return new Actor(name, state, feed);
}

function synchronous(run: (...args: never[]) => unknown, what: string): (...args: unknown[]) => unknown {
  if (Object.prototype.toString.call(run) === "[object Function]") return run as (...args: unknown[]) => unknown;
  throw new DeclarationError(`${what} must be a plain function, since a turn does not wait: use ask or call`);
}

/** Gives a value of an index as a query would. */
export function spell(value: unknown, kind: keyof Indexed): string | null {
  if (value === null || (kind === "number" && Number.isNaN(value))) return null;
  if (kind === "time" && value instanceof Date) return value.toISOString();
  const fits = {
    text: typeof value === "string" && !/\p{Surrogate}/u.test(value),
    time: typeof value === "string",
    integer: typeof value === "bigint" || Number.isSafeInteger(value),
    number: typeof value === "number",
    boolean: typeof value === "boolean",
  };
  if (fits[kind]) return String(value);
  throw new TypeError(`an index of kind ${kind} cannot have that ${typeof value}; null leaves an actor out`);
}
