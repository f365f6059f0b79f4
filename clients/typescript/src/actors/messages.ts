// The names by which a turn reaches other actors, itself and services.

import type { z } from "zod";

import { Codec, type Schema } from "./codec.js";
import { DeclarationError, type Refusal, type TimedOut, type Unanswered } from "./errors.js";
import { quote } from "./forms.js";

/** A message of an actor type. `R` is the schema of its reply, if it is a question. */
export class Message<M extends Schema = Schema, R extends Schema | undefined = Schema | undefined> {
  readonly body: Codec<M>;
  readonly reply: Codec | undefined;
  readonly address: string;

  constructor(
    readonly actor: string,
    readonly name: string,
    body: M,
    readonly replyType: R,
  ) {
    this.body = new Codec(body, `${actor}'s message "${name}"`);
    this.reply = replyType && new Codec(replyType, `the reply to ${actor}'s "${name}"`);
    this.address = `"type":${quote(actor)},"message":${quote(name)}`;
  }
}

/** The messages that have been declared without a handler. The node checks them against their receivers. */
export const stubs: Message[] = [];

/** Declares a message of a type that is written in Go, or whose module you cannot import. */
export function message<M extends Schema>(actor: string, name: string, body: M): Message<M, undefined> {
  const stub = new Message(actor, name, body, undefined);
  stubs.push(stub);
  return stub;
}

/** Is {@link message} for one that has a reply. */
export function question<M extends Schema, R extends Schema>(
  actor: string,
  name: string,
  body: M,
  reply: R,
): Message<M, R> {
  const stub = new Message(actor, name, body, reply);
  stubs.push(stub);
  return stub;
}

/** What has come of a question or a call. Look at `error` first. */
export type Answer<R> = { reply: R; error?: undefined } | { error: Refusal | TimedOut | Unanswered };

/** A sequel with its message: the turn that is to get an answer of type R. */
export interface Then<R> {
  readonly actor: string;
  readonly json: string;
  /** Is never set. It has the compiler compare the sequel with the reply. */
  readonly takes?: (reply: R) => void;
}

/** A handler of answers. Call it with a message, which holds whatever it needs to remember. */
export type Sequel<M extends Schema, R extends Schema> = (message: z.input<M>) => Then<z.output<R>>;

/** One attempt. It must pass the key on, so that the service acts only once, and should pass the signal on too. */
export type Attempt<Q extends Schema, R extends Schema> = (
  key: string,
  request: z.output<Q>,
  signal: AbortSignal,
) => z.input<R> | Promise<z.input<R>>;

export interface Provider {
  attempt(key: string, request: unknown, signal: AbortSignal): unknown;
  concurrency: number;
  timeoutMs: number;
}

/** An operation outside the cluster, which takes a Q and gives an R. */
export class Service<Q extends Schema = Schema, R extends Schema = Schema> {
  readonly request: Codec<Q>;
  readonly reply: Codec<R>;
  provider: Provider | undefined;

  constructor(
    readonly name: string,
    request: Q,
    reply: R,
  ) {
    this.request = new Codec(request, `the request to "${name}"`);
    this.reply = new Codec(reply, `the reply of "${name}"`);
  }

  /**
   * Gives the function that makes one attempt, in place of any before it. It returns the reply, or throws `Refuse`.
   * After any other error the call is tried again, under the same key. Each node makes up to `concurrency` attempts at
   * once, and aborts one after `timeoutMs`.
   */
  provide(attempt: Attempt<Q, R>, { concurrency = 64, timeoutMs = 10_000 } = {}): this {
    if (![concurrency, timeoutMs].every((limit) => Number.isSafeInteger(limit) && limit > 0)) {
      throw new DeclarationError(`the limits of the service "${this.name}" must be integers of more than zero`);
    }
    this.provider = { attempt: attempt as Provider["attempt"], concurrency, timeoutMs };
    return this;
  }
}

export function service<Q extends Schema, R extends Schema>(name: string, request: Q, reply: R): Service<Q, R> {
  return new Service(name, request, reply);
}
