// Keeps each actor's messages in order, by having one in flight at a time, or one chain of them (see chain.ts).
//
// That is not enough once a caller has stopped waiting. A paused node may hold a copy of the message, and apply it
// after its successors when it wakes. So a message in doubt stays at the head of its actor's line, and the next send
// to that actor settles it first. A rejection does not settle it: the delayed copy may meet another token, program or
// state than the attempt that was rejected. Only where the handler fails or the body does not fit does the cluster bar
// that copy, if asked to.
//
// The id of a message with ForgetID expires, and a repeat would then be applied again. So each attempt says how old its
// doubt is. The cluster answers "expired" if that is too old, and the message is then given up. The age belongs to
// the id: a call that repeats it takes the age over, even once the first call is settled or given up.
//
// A webhook's call knows its actor only once it has read its body, and perhaps asked a node. It does that in a line for
// the whole type, which the type's other messages pass through for as long as it exists.
//
// Whoever is told Unknown may send the next message, and repeat this one later. So a repeat that gives up before its own
// attempt leaves its message in its place, in either kind of line, and the calls behind it take that along.

import { Reach, Ride, ridersLength } from "./chain.js";
import { Blocked, Problem, Unavailable } from "./errors.js";
import { type Moment, moment } from "./exchange.js";
import { type ActorRequest, atDeadline, type Limit, type Nodes } from "./nodes.js";

// These speak for every attempt with the id, and not only for the last.
const final = ["refused", "id_reused", "id_unverified"];
// These judge the message, and not who sent it, or where to. Only they take away the place of one that has got Unknown.
const verdicts = [
  ...final,
  ...["invalid", "too_large", "unknown_type", "unknown_message", "not_found", "not_yet", "handler_failed", "conflict", "expired"],
];
const maxDoubtStarts = 2 ** 16;

/** The request that carries a message. */
export interface Send extends ActorRequest {
  id: string;
  /** An earlier call with its id was unsettled when it came, so "not applied" may be untrue even if it never left. */
  repeat?: boolean;
}

export interface Candidates {
  actors: ReadonlySet<string>;
  ids: ReadonlySet<string>;
}

/** A message on its way to its actor's line. */
export interface Arrival {
  /** What a webhook's caller has given. Calls with two different names are never one message. */
  name?: string;
  /** All that it may have: without a webhook's pointers, any text of its body. While that is unread, it may have any. */
  candidates(): Candidates | undefined;
  /** Is called if it gives up. It can ask whether an arrival of that moment may be the same message, and says whether this one stays. */
  doubted(alike: () => boolean): boolean;
  /** Takes it to its actor's line without its caller. */
  keep(limit: Limit): unknown;
}

function mayBe(a: Arrival, b: Arrival): boolean {
  if (a.name && b.name && a.name !== b.name) return false;
  const [x, y] = [a.candidates(), b.candidates()];
  return !x || !y || (meet(x.actors, y.actors) && meet(x.ids, y.ids));
}

function meet(a: ReadonlySet<string>, b: ReadonlySet<string>): boolean {
  for (const text of a) if (b.has(text)) return true;
  return false;
}

interface Departure {
  arrival: Arrival;
  place: number;
  after: { next?: Departure };
}

/** The arrivals of a type, in their order. */
class Arrivals {
  readonly #places = new Map<Arrival, number>();
  /** The same by their names, since those with different ones are never alike. */
  readonly #named = new Map<string | undefined, Set<Arrival>>();
  #latest = 0;
  /** The end of a list of those that have left. Only the moments that are still asked about hold its earlier parts. */
  #left: { next?: Departure } = {};

  get size(): number {
    return this.#places.size;
  }

  [Symbol.iterator](): Iterator<Arrival> {
    return this.#places.keys();
  }

  add(arrival: Arrival): this {
    this.#places.set(arrival, ++this.#latest);
    const name = arrival.name;
    this.#named.set(name, (this.#named.get(name) ?? new Set<Arrival>()).add(arrival));
    return this;
  }

  delete(arrival: Arrival): void {
    const place = this.#places.get(arrival);
    if (!place) return;
    this.#places.delete(arrival);
    const namesakes = this.#named.get(arrival.name)!;
    namesakes.delete(arrival);
    if (!namesakes.size) this.#named.delete(arrival.name);
    this.#left.next = { arrival, place, after: {} };
    this.#left = this.#left.next.after;
  }

  /** Lets it be asked later whether another of this moment may be the same message. It copies nothing, since thousands may give up at once. */
  alike(arrival: Arrival): () => boolean {
    const [latest, since] = [this.#latest, this.#left];
    return () => {
      for (const group of arrival.name ? [this.#named.get(arrival.name), this.#named.get(undefined)] : [this.#places.keys()]) {
        for (const other of group ?? []) {
          if (other !== arrival && mayBe(arrival, other) && this.#places.get(other)! <= latest) return true;
        }
      }
      for (let gone = since.next; gone; gone = gone.after.next) {
        if (gone.place <= latest && gone.arrival !== arrival && mayBe(arrival, gone.arrival)) return true;
      }
      return false;
    };
  }
}

/** A caller that waits in a line. */
interface Waiter {
  /** Its message, if an earlier one may take that along. */
  rider?: Send;
  /** Hands it the line or, to a rider whose id is spent, its acknowledgement or error. */
  wake(outcome?: object): void;
}

interface Line {
  busy: boolean;
  /** In the order of their calls. */
  waiting: Set<Waiter>;
  reach?: Reach;
  doubt?: Send;
  /** By id, the messages that were left here with `Unknown`. */
  kept?: Map<string, { place: number; request: Send }>;
  /** A type's line has these instead, in their order. Those before the one that has the line were left. */
  arrivals?: Arrivals;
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

  /** How many calls each message has in its actor's line, by its actor and id. */
  readonly #calls = new Map<string, number>();

  readonly #starts = new DoubtStarts();
  readonly #latest = new Map<string, number>();
  #places = 0;

  constructor(private readonly nodes: Nodes) {}

  /** Notes a call. The result says whether it is still its type's latest, so that nothing can have passed it. */
  begin(type: string): () => boolean {
    const call = ++this.#places;
    this.#latest.set(type, call);
    return () => this.#latest.get(type) === call;
  }

  /** Runs `join` while a type's later messages wait. It must not wait for the message's answer. */
  arrive<T>(type: string, arrival: Arrival, limit: Limit, join: () => Promise<{ sent: Promise<T> }>): Promise<T> {
    const arrivals = (this.#line(type).arrivals ??= new Arrivals()).add(arrival);
    const inTurn = async () => {
      for (const earlier of arrivals) {
        if (earlier === arrival) break;
        await earlier.keep(limit);
        arrivals.delete(earlier);
      }
      const joined = await join();
      arrivals.delete(arrival);
      return joined;
    };
    const gaveUp = () => {
      if (!arrival.doubted(arrivals.alike(arrival))) arrivals.delete(arrival);
    };
    return this.#inTurn(type, limit, inTurn, gaveUp).then(({ sent }) => sent);
  }

  /** Returns one of the ids that is in doubt or under way. */
  unsettled(actor: string, ids: readonly string[]): string | undefined {
    const line = this.#lines.get(actor);
    return line && ids.find((id) => line.doubt?.id === id || line.kept?.has(id) || this.#calls.has(`${actor} ${id}`));
  }

  /** Puts a message that has no caller in its actor's line, by default at the end. */
  keep(actor: string, request: Send, place = ++this.#places): void {
    const line = this.#line(actor);
    request.repeat = true;
    if (line.doubt?.id === request.id) return;
    this.#starts.share(`${actor} ${request.id}`, request);
    const earlier = (line.kept ??= new Map()).get(request.id) ?? { place, request };
    line.kept.set(request.id, { ...earlier, place: Math.min(place, earlier.place) });
  }

  /**
   * Sends in turn, and after the calls that are arriving for the type, if that is given. After an error it may be applied
   * all the same, if it is `uncertain` or a `repeat`.
   */
  send<T>(actor: string, request: Send, limit: Limit, type?: string): Promise<T> {
    if (type) this.begin(type);
    if (!type || !this.#lines.has(type)) return this.#send(actor, request, limit, { mayRide: !!type });
    const [repeat, came] = [this.unsettled(actor, [request.id]), moment()];
    const keep = () => this.keep(actor, request);
    const doubted = (hasLike: () => boolean) => {
      const alike = hasLike();
      [request.repeat, request.repeats] = [alike, came];
      const placed = repeat ?? this.unsettled(actor, [request.id]);
      if (placed) keep();
      return alike && !placed;
    };
    let own: Candidates | undefined;
    const candidates = () => (own ??= { actors: new Set([actor]), ids: new Set([request.id]) });
    const arrival = { candidates, keep, doubted };
    return this.arrive(type, arrival, limit, async () => ({ sent: this.#send<T>(actor, request, limit, { repeat: !!repeat }) }));
  }

  /** Settles the messages that were left before a place, up to one that the request repeats. */
  async #clearWay(line: Line, place: number, request: Send, limit: Limit): Promise<void> {
    const earlier = [...(line.kept?.values() ?? [])].filter((kept) => kept.place < place).sort((a, b) => b.place - a.place);
    for (let doubt: Send | undefined; (doubt = line.doubt ??= earlier.pop()?.request); ) {
      if (same(doubt, request)) {
        [request.uncertain, request.repeat] = [doubt.uncertain, true]; // the caller is settling it
        request.repeats = doubt.repeats ?? doubt.began;
        return;
      }
      doubt.abandoned = true;
      try {
        await this.#settle(line, doubt, limit);
      } catch (error) {
        // With a bad token, or at another cluster, this message would have got the same.
        if (!(error instanceof Problem) || error.code === "unauthenticated" || error.code === "wrong_cluster") throw error;
        if (line.doubt) throw new Blocked(doubt.id, error);
      }
    }
  }

  #send<T>(actor: string, request: Send, limit: Limit, { repeat = false, mayRide = false }): Promise<T> {
    const [message, place] = [`${actor} ${request.id}`, ++this.#places];
    request.repeat = repeat || this.unsettled(actor, [request.id]) !== undefined;
    if (request.repeat) request.repeats = moment();
    this.#starts.share(message, request);
    this.#calls.set(message, (this.#calls.get(message) ?? 0) + 1);
    let tried = false;
    const gaveUp = (line: Line) => {
      if (!tried && (request.uncertain || request.repeat || line.kept?.has(request.id))) this.keep(actor, request, place);
      if (!tried && request.uncertain) this.#starts.note(message, request, false); // it has been a rider
    };
    const inTurn = async (line: Line) => {
      if (line.doubt || line.kept?.size) await this.#clearWay(line, place, request, limit);
      tried = true;
      this.#starts.share(message, request);
      try {
        const ack = await (mayRide ? this.#lead<T>(line, request, limit) : this.#settle<T>(line, request, limit));
        this.#starts.end(message);
        return ack;
      } catch (error) {
        const expired = error instanceof Problem && error.code === "expired";
        if (error instanceof Problem && (final.includes(error.code) || error.settled)) this.#starts.end(message);
        else if (request.uncertain || request.repeat) this.#starts.note(message, request, expired);
        throw error;
      }
    };
    return this.#inTurn(actor, limit, inTurn, gaveUp, mayRide ? request : undefined).finally(() => {
      const others = this.#calls.get(message)! - 1;
      if (others) this.#calls.set(message, others);
      else this.#calls.delete(message);
    });
  }

  /** Settles a message, whose first attempt takes along some that wait behind it. */
  async #lead<T>(line: Line, request: Send, limit: Limit): Promise<T> {
    const [began, waiters] = [performance.now(), [] as Waiter[]];
    let ride: Ride | undefined;
    request.board = () => {
      request.board = undefined;
      const most = line.kept?.size || line.doubt ? 0 : (line.reach?.riders ?? 0);
      let room = ridersLength;
      for (const waiter of line.waiting) {
        const { rider } = waiter;
        if (waiters.length === most || !rider?.entry || rider.repeat || rider.repeats || rider.entry.length > room) break;
        room -= rider.entry.length;
        waiters.push(waiter);
      }
      return (ride = waiters.length ? new Ride(request, waiters.map(({ rider }) => rider!)) : undefined);
    };
    let hadTurn = false;
    try {
      const ack = await this.#settle<T>(line, request, limit);
      hadTurn = true;
      return ack;
    } finally {
      request.board = undefined;
      const tookMs = performance.now() - began;
      const whole = release(line, waiters, ride?.outcomes ?? []) === waiters.length;
      if (hadTurn && whole && line.waiting.size) (line.reach ??= new Reach()).answered(1 + waiters.length, tookMs);
      else if (!whole) line.reach?.broke(tookMs);
    }
  }

  /** Drops the message in doubt, if it has this id. */
  forget(type: string, actor: string, id: string, limit: Limit): Promise<void> {
    const forget = () =>
      this.#inTurn(actor, limit, async (line) => {
        if (line.doubt?.id === id) line.doubt = undefined;
        line.kept?.delete(id);
        this.#starts.free(`${actor} ${id}`);
      });
    if (!this.#lines.has(type)) return forget();
    const none = { actors: new Set<string>(), ids: new Set<string>() };
    const arrival = { candidates: () => none, doubted: () => false, keep() {} };
    return this.arrive(type, arrival, limit, async () => ({ sent: forget() })); // it may have been left there
  }

  #line(name: string): Line {
    const line = this.#lines.get(name) ?? { busy: false, waiting: new Set() };
    this.#lines.set(name, line);
    return line;
  }

  /** Runs `use` with an actor's line to itself, after the calls that came before. No later call has it before `gaveUp` has run. */
  async #inTurn<T>(actor: string, limit: Limit, use: (line: Line) => Promise<T>, gaveUp?: (line: Line) => void, rider?: Send): Promise<T> {
    const line = this.#line(actor);
    const outcome = line.busy ? await waitIn(line, limit, () => gaveUp?.(line), rider) : undefined;
    if (outcome instanceof Error) throw outcome;
    if (outcome) return outcome as T;
    line.busy = true;
    try {
      limit.signal?.throwIfAborted();
      return await use(line);
    } catch (error) {
      gaveUp?.(line);
      throw error;
    } finally {
      const [next] = line.waiting;
      if (next) next.wake();
      else if (line.doubt || line.kept?.size || line.arrivals?.size) line.busy = false;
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
      const code = error instanceof Problem ? error.code : "";
      if (final.includes(code)) request.uncertain = request.repeat = false;
      if (!verdicts.includes(code)) request.uncertain ||= request.repeat || line.kept?.has(request.id);
      expired = code === "expired";
      request.repeat ||= expired; // it may be applied, even if not by this call
      throw error;
    } finally {
      line.doubt = request.uncertain && !expired ? request : undefined;
      line.kept?.delete(request.id);
    }
  }
}

function same(a: Send, b: Send): boolean {
  return a.id === b.id && a.path === b.path && a.body === b.body;
}

/** Lets the riders go whose ids are spent, and returns how many those are. */
function release(line: Line, waiters: Waiter[], outcomes: object[]): number {
  let released = 0;
  outcomes.forEach((outcome, i) => {
    if (outcome instanceof Error && !(outcome instanceof Problem && final.includes(outcome.code))) return;
    const waiter = waiters[i]!;
    released++;
    line.kept?.delete(waiter.rider!.id);
    if (!line.waiting.has(waiter)) return; // its caller has left
    waiter.rider!.uncertain = false;
    waiter.wake(outcome);
  });
  return released;
}

/** Waits until the line is handed over or a rider has its outcome, or leaves the line at the limit. */
function waitIn(line: Line, { deadline, signal }: Limit, gaveUp: () => void, rider?: Send): Promise<object | undefined> {
  return new Promise((resolve, reject) => {
    const leaving = (then: (outcome?: object) => void) => (outcome?: object) => {
      line.waiting.delete(waiter);
      clearTimeout(timer);
      signal?.removeEventListener("abort", abort);
      then(outcome);
    };
    const waiter = { rider, wake: leaving(resolve) };
    const abort = leaving(() => (gaveUp(), reject(signal?.reason)));
    const expire = leaving(() => (gaveUp(), reject(new Unavailable("the time ran out behind earlier messages"))));
    const timer = atDeadline(deadline, expire);
    signal?.addEventListener("abort", abort);
    line.waiting.add(waiter);
    if (signal?.aborted) abort();
  });
}
