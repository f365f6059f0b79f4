// Keeps each actor's messages in order, by having one in flight at a time.
//
// That is not enough once a caller has stopped waiting. A paused node may hold a copy of the message, and apply it
// after its successors when it wakes. So a message in doubt stays at the head of its actor's line, and the next send
// to that actor settles it first. A rejection does not settle it: the delayed copy may meet another token, program or
// state than the attempt that was rejected. Only where the handler fails does the cluster bar that copy, if asked to.
//
// The id of a message with ForgetID expires, and a repeat would then be applied again. So each attempt says how old its
// doubt is. The cluster answers "expired" if that is too old, and the message is then given up. The age belongs to
// the id: a call that repeats it takes the age over, even once the first call is settled or given up.
//
// A webhook's call knows its actor only once it has read its body, and perhaps asked a node. It does that in a line for
// the whole type, which the type's other messages pass through for as long as it exists.

import { Blocked, Problem, Unavailable } from "./errors.js";
import { type Moment, moment } from "./exchange.js";
import { type ActorRequest, atDeadline, type Limit, type Nodes } from "./nodes.js";

// These speak for every attempt with the id, and not only for the last.
const final = ["refused", "id_reused", "id_unverified"];
const maxDoubtStarts = 2 ** 16;

/** The request that carries a message. */
export interface Send extends ActorRequest {
  id: string;
  /** An earlier call with its id was unsettled when it came, so "not applied" may be untrue even if it never left. */
  repeat?: boolean;
  /** Shared by the calls with its id that are under way. `told` says that one has left with `Unknown`. */
  calls?: { count: number; told?: boolean };
}

interface Line {
  busy: boolean;
  /** What wakes each sender that waits, in the order of their calls. */
  waiting: Set<() => void>;
  doubt?: Send;
}

/** Since when each message is in doubt, until a caller is told how it ended. Only the latest doubts are kept. */
class DoubtStarts {
  readonly #starts = new Map<string, Moment>();
  readonly #expired = new Set<string>(); // those of them that can never be settled

  share(message: string, request: Send): void {
    const start = this.#starts.get(message);
    if (start && start.monotonicMs < (request.repeats?.monotonicMs ?? Infinity)) request.repeats = start;
  }

  note(message: string, request: Send, expired: boolean): void {
    const start = this.#starts.get(message) ?? request.repeats ?? request.began;
    this.#starts.delete(message); // so that it becomes the latest
    if (start) this.#starts.set(message, start);
    if (start && expired) this.#expired.add(message);
    if (this.#starts.size > maxDoubtStarts) this.end(this.#starts.keys().next().value!);
  }

  end(message: string): void {
    this.#starts.delete(message);
    this.#expired.delete(message);
  }

  /** Lets an id that has got "expired" be used for a new message. */
  free(message: string): void {
    if (this.#expired.has(message)) this.end(message);
  }
}

/** The lines of the actors that have a message on its way or in doubt. */
export class Lines {
  readonly #lines = new Map<string, Line>();

  /** The calls that are under way for each message, by its actor and id. */
  readonly #calls = new Map<string, Send["calls"]>();

  readonly #starts = new DoubtStarts();

  constructor(private readonly nodes: Nodes) {}

  /** Runs `join` while a type's later messages wait. It must not wait for the message's answer. */
  arrive<T>(type: string, limit: Limit, join: () => Promise<{ sent: Promise<T> }>): Promise<T> {
    return this.#inTurn(type, limit, join).then(({ sent }) => sent);
  }

  /** Returns one of the ids that is in doubt or under way. */
  unsettled(actor: string, ids: readonly string[]): string | undefined {
    const line = this.#lines.get(actor);
    return line && ids.find((id) => line.doubt?.id === id || this.#calls.has(`${actor} ${id}`));
  }

  /**
   * Sends in turn, and after the calls that are arriving for the type, if that is given. After an error it may be applied
   * all the same, if it is `uncertain` or a `repeat`.
   */
  async send<T>(actor: string, request: Send, limit: Limit, type?: string): Promise<T> {
    const message = `${actor} ${request.id}`;
    const calls = (request.calls = this.#calls.get(message) ?? { count: 0 });
    request.repeat = calls.count++ > 0 || this.#lines.get(actor)?.doubt?.id === request.id;
    if (request.repeat) request.repeats = moment();
    this.#starts.share(message, request);
    this.#calls.set(message, calls);
    const send = () => this.#send<T>(actor, message, request, limit);
    try {
      return await (type && this.#lines.has(type) ? this.arrive(type, limit, async () => ({ sent: send() })) : send());
    } catch (error) {
      calls.told ||= request.repeat;
      throw error;
    } finally {
      if (--calls.count === 0) this.#calls.delete(message);
    }
  }

  #send<T>(actor: string, message: string, request: Send, limit: Limit): Promise<T> {
    return this.#inTurn(actor, limit, async (line) => {
      const { doubt } = line;
      if (doubt && same(doubt, request)) {
        request.uncertain = true; // the caller is settling it
        request.repeats = doubt.repeats ?? doubt.began;
      } else if (doubt) {
        doubt.abandoned = true;
        await this.#settle(line, doubt, limit).catch((error) => {
          // With a bad token, this message would have got the same.
          if (!(error instanceof Problem) || error.code === "unauthenticated") throw error;
          if (line.doubt) throw new Blocked(doubt.id, error);
        });
      }
      this.#starts.share(message, request);
      try {
        const ack = await this.#settle<T>(line, request, limit);
        this.#starts.end(message);
        return ack;
      } catch (error) {
        const expired = error instanceof Problem && error.code === "expired";
        if (error instanceof Problem && (final.includes(error.code) || error.settled)) this.#starts.end(message);
        else if (request.uncertain || request.repeat) this.#starts.note(message, request, expired);
        throw error;
      }
    });
  }

  /** Drops the message in doubt, if it has this id. */
  forget(actor: string, id: string, limit: Limit): Promise<void> {
    return this.#inTurn(actor, limit, async (line) => {
      if (line.doubt?.id === id) line.doubt = undefined;
      this.#starts.free(`${actor} ${id}`);
    });
  }

  /** Runs `use` with an actor's line to itself, after the calls that came before. */
  async #inTurn<T>(actor: string, limit: Limit, use: (line: Line) => Promise<T>): Promise<T> {
    limit.signal?.throwIfAborted();
    const line = this.#lines.get(actor) ?? { busy: false, waiting: new Set() };
    this.#lines.set(actor, line);
    if (line.busy) await waitIn(line, limit);
    line.busy = true;
    try {
      return await use(line);
    } finally {
      const [wakeNext] = line.waiting;
      if (wakeNext) wakeNext();
      else if (line.doubt) line.busy = false;
      else this.#lines.delete(actor);
    }
  }

  async #settle<T>(line: Line, request: Send, limit: Limit): Promise<T> {
    let expired = false;
    try {
      const ack = await this.nodes.document<T>(request, limit);
      request.uncertain = false;
      return ack;
    } catch (error) {
      if (error instanceof Problem && final.includes(error.code)) request.uncertain = request.repeat = false;
      // Whoever is told Unknown may send the next message, and repeat this one later. So it keeps its place.
      if (!(error instanceof Problem)) request.uncertain ||= request.repeat || request.calls?.told;
      expired = error instanceof Problem && error.code === "expired";
      request.repeat ||= expired; // it may be applied, even if not by this call
      throw error;
    } finally {
      line.doubt = request.uncertain && !expired ? request : undefined;
    }
  }
}

function same(a: Send, b: Send): boolean {
  return a.id === b.id && a.path === b.path && a.body === b.body;
}

/** Waits until the line is handed over, or leaves it at the limit. */
function waitIn(line: Line, { deadline, signal }: Limit): Promise<void> {
  return new Promise((resolve, reject) => {
    const leaving = (then: () => void) => () => {
      line.waiting.delete(wake);
      clearTimeout(timer);
      signal?.removeEventListener("abort", abort);
      then();
    };
    const wake = leaving(resolve);
    const abort = leaving(() => reject(signal?.reason));
    const expire = leaving(() => reject(new Unavailable("the time ran out behind earlier messages")));
    const timer = atDeadline(deadline, expire);
    signal?.addEventListener("abort", abort);
    line.waiting.add(wake);
  });
}
