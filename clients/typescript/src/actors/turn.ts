// What a handler can do.

import type { z } from "zod";

import type { Schema } from "./codec.js";
import { quote } from "./forms.js";
import type { Message, Service, Then } from "./messages.js";

/** What the node says of a turn beside its message. */
export interface Occasion {
  after_loss?: boolean;
  due_us?: number | bigint;
  beats?: number;
  reply?: string;
  refused?: string;
  timed_out?: boolean;
  unanswered?: { why: "deadline"; may_have_acted: boolean; last_error?: string };
}

/** Ends a step whose query the node has not answered. The node knows why. */
class GiveUp extends Error {}

const [END, ERASE] = [`{"do":"end"}`, `{"do":"erase"}`];
const CHANGE = /^\{"do":"(put|delete)"/;

/**
 * What a turn has done so far, and its line to the node.
 * A handler may go on after a time-out that came at any line of this. So each method changes it in one stroke.
 */
export class Effects {
  readonly list: string[] = [];
  gaveUp = false;
  #told: number | undefined; // how much of the list the last query that was answered knew of
  #over = false;

  constructor(readonly ask: (query: string) => string) {}

  get ends(): boolean {
    return this.list.includes(END) || this.list.includes(ERASE);
  }

  add(effect: string): void {
    this.#checkOpen();
    this.list.push(effect);
  }

  query(about: string): string {
    this.#checkOpen();
    const changes = this.list.slice(this.#told).filter((effect) => CHANGE.test(effect));
    const query = `{${about},"first":${this.#told === undefined},"changes":[${changes.join(",")}]}`;
    const result = this.gaveUp ? "" : this.ask(query);
    if (!result) {
      this.gaveUp = true;
      throw new GiveUp();
    }
    this.#told = this.list.length;
    return result;
  }

  close(): void {
    this.#over = true;
  }

  #checkOpen(): void {
    if (this.#over) throw new Error("the turn is over: do not keep it beyond its handler");
  }
}

export interface CallOptions<R> {
  then: Then<R>;
  /** For a call that must not happen twice, such as "invoice/812". One name is one call for the actor's life. */
  name?: string;
  /** Makes the name one key for all actors. */
  globally?: boolean;
  /** Says that no earlier call's answer bears on this one, which matters after a restore. */
  independent?: boolean;
  /** A deadline, or a number of attempts, ends the call unanswered. */
  deadlineMs?: number;
  attempts?: number;
  /** Between attempts the wait doubles from the first to the longest: 0.2 s to 10 s. */
  firstWaitMs?: number;
  longestWaitMs?: number;
}

/** One actor's handling of one message. All that it does is saved together, or not at all. */
export class Turn<S> {
  readonly effects: Effects;
  readonly #nowUs: string;
  readonly #occasion: Occasion;

  constructor(
    /** The handler's own copy, to change or to replace. */
    public state: S,
    readonly type: string,
    readonly key: string,
    /** The turn's number in the actor's history, from 1. */
    readonly position: number,
    nowUs: string,
    occasion: Occasion,
    effects: Effects,
  ) {
    this.#nowUs = nowUs;
    this.#occasion = occasion;
    this.effects = effects;
  }

  /** The node's clock just before the turn, to the millisecond. */
  get now(): Date {
    return dateOf(this.#nowUs);
  }

  /** When this turn's timer was due, if it is a timer's. */
  get due(): Date | undefined {
    return this.beats ? dateOf(this.#occasion.due_us ?? 0) : undefined;
  }

  /** How many of a timer's due times this turn stands for: 1, unless one that repeats is late. Charge by this. */
  get beats(): number {
    return this.#occasion.beats ?? 0;
  }

  /** Whether the cluster has had a restore or a recovery, so that a call may repeat one whose turn was lost. */
  get afterLoss(): boolean {
    return this.#occasion.after_loss ?? false;
  }

  /** Sends a message once the turn is saved. It is applied once, after all that this actor sent there before. */
  send<M extends Schema>(message: Message<M>, key: string, body: z.input<M>): void {
    this.#add("send", `${message.address},"key":${quote(key)},"body":${message.body.dumpInput(body)}`);
  }

  /** Sends a question, and does not wait. One later turn is the sequel's, with the answer or a time-out. */
  ask<M extends Schema, R extends Schema>(
    question: Message<M, R>,
    key: string,
    body: z.input<M>,
    options: { timeoutMs: number; then: Then<z.output<NoInfer<R>>> },
  ): void {
    const mail = `${question.address},"key":${quote(key)},"body":${question.body.dumpInput(body)}`;
    this.#add("ask", `${mail},"due_us":${this.#after(options.timeoutMs)},${this.#own(options.then)}`);
  }

  /** Has a request made once the turn is saved, until the service replies or refuses. Then the sequel has a turn. */
  call<Q extends Schema, R extends Schema>(
    service: Service<Q, R>,
    request: z.input<Q>,
    options: CallOptions<z.output<NoInfer<R>>>,
  ): void {
    const { name, deadlineMs, attempts = 0 } = options;
    const fields = [
      `"name":${quote(service.name)}`,
      `"call_name":${name === undefined ? null : quote(name)}`,
      `"global":${Boolean(options.globally)}`,
      `"independent":${Boolean(options.independent)}`,
      `"deadline_us":${deadlineMs === undefined ? null : micros(deadlineMs)}`,
      `"attempts":${BigInt(attempts)}`,
      `"first_wait_us":${micros(options.firstWaitMs ?? 0)}`,
      `"longest_wait_us":${micros(options.longestWaitMs ?? 0)}`,
      `"body":${service.request.dumpInput(request)}`,
      this.#own(options.then),
    ];
    this.#add("call", fields.join(","));
  }

  /** Withdraws the pending call of that name. An attempt that is under way runs to its end. */
  cancelCall(service: { name: string }, name: string, { globally = false } = {}): void {
    this.#add("cancel_call", `"name":${quote(service.name)},"call_name":${quote(name)},"global":${Boolean(globally)}`);
  }

  /**
   * Has one of the actor's own messages delivered to it, at a time or after so many milliseconds. It replaces a timer
   * of that name. With `everyMs` it is due again at each interval, until it is cancelled or replaced.
   */
  setTimer<M extends Schema>(
    name: string,
    when: Date | { afterMs: number },
    message: Message<M>,
    body: z.input<M>,
    { everyMs }: { everyMs?: number } = {},
  ): void {
    if (message.actor !== this.type) {
      throw new TypeError(`a timer of "${this.type}" cannot have a message of "${message.actor}"`);
    }
    const due = when instanceof Date ? micros(when.getTime()) : this.#after(when.afterMs);
    const times = `"due_us":${due}${everyMs === undefined ? "" : `,"every_us":${micros(everyMs)}`}`;
    this.#add("timer", `"name":${quote(name)},${message.address},"body":${message.body.dumpInput(body)},${times}`);
  }

  cancelTimer(name: string): void {
    this.#add("cancel_timer", `"name":${quote(name)}`);
  }

  /** Frees the actor's state, collections and timers. It still knows the ids that it has applied. */
  end(): void {
    this.effects.add(END);
  }

  /** Ends the actor, and takes the bodies and replies of all its turns out of its history and off the disks. */
  erase(): void {
    this.effects.add(ERASE);
  }

  #add(verb: string, fields: string): void {
    this.effects.add(`{"do":"${verb}",${fields}}`);
  }

  #after(ms: number): bigint {
    return BigInt(this.#nowUs) + micros(ms);
  }

  #own(then: Then<never>): string {
    if (then.actor === this.type) return then.json;
    throw new TypeError(`an actor of "${this.type}" cannot have a sequel of "${then.actor}"`);
  }
}

const FURTHEST_MS = 4e15; // in microseconds, and added to the present, it still has 64 bits

export function micros(ms: number): bigint {
  if (!Number.isFinite(ms)) throw new TypeError("a time must be a valid Date, or a finite number of milliseconds");
  const whole = Math.trunc(Math.max(-FURTHEST_MS, Math.min(ms, FURTHEST_MS)));
  return BigInt(whole) * 1000n + BigInt(Math.round((ms % 1) * 1000));
}

function dateOf(us: string | number | bigint): Date {
  return new Date(Number(BigInt(us) / 1000n));
}
