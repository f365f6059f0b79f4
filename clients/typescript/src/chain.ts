// Lets the sends that wait for one actor travel with the one whose turn it is.
//
// They go in its batch, each after the one before. A node holds each behind all that are ahead of it in that batch, even
// if some are repeats. A rider whose id is then spent has its answer. Any other keeps its place in the line, in doubt if
// need be, and is sent again in its own turn.

import { ackMembers, hasMembers, Rejected, type Request, timeDoubt } from "./exchange.js";
import { stringify } from "./json.js";

const maxRiders = 499;
/** In UTF-16 units. */
export const ridersLength = 128 << 10;
/** What a chain's turns should take at most, since all else in its batch waits for them. */
const chainMs = 100;
/** What the whole may take, if it grows by more than the least. */
const tripMs = 500;
/** Of a chain whose turns have taken little time. */
const leastGrowth = 2;
const maxGrowth = 8;
/** For so many times as long as a chain took to break, messages go one at a time. */
const rest = 4;

/** How many messages a line's next chain may have. It is one until an answer has shown how quick the actor is. */
export class Reach {
  #length = 1;
  #fastestMs = Infinity;
  /** Of the latest chains that were late. */
  #firstLate?: { length: number; tookMs: number };
  #restsUntil = 0;

  get riders(): number {
    return performance.now() < this.#restsUntil ? 0 : Math.min(this.#length - 1, maxRiders);
  }

  answered(length: number, tookMs: number): void {
    this.#fastestMs = Math.min(this.#fastestMs, tookMs);
    const late = this.#firstLate;
    // A chain that is half as long and hardly quicker waits for its host, and not for its turns. That needs longer ones.
    if (late && 2 * length <= late.length + 1 && tookMs > 0.75 * late.tookMs) [this.#fastestMs, length] = [tookMs, late.length];
    // Of a lone message's time, all may be its turn's.
    const growth = Math.min(Math.max(tripMs / tookMs, length > 1 ? leastGrowth : 0), maxGrowth);
    const headroom = Math.min(chainMs / (tookMs - this.#fastestMs), growth);
    this.#firstLate = headroom < 1 ? (late ?? { length, tookMs }) : undefined;
    const fits = Math.max(Math.round(length * headroom), 1);
    this.#length = headroom < 1 ? fits : Math.max(this.#length, fits);
  }

  /** Whatever is behind a rejected message waits at the host in vain. */
  broke(tookMs: number): void {
    this.#length = 1;
    this.#restsUntil = performance.now() + rest * tookMs;
  }
}

/** What a batch says of one send. */
export interface Result {
  status: number;
}

/** One attempt's riders, which are in doubt from now on. */
export class Ride {
  readonly entries: string[];
  /** Each rider's acknowledgement or error, if the batch was answered. */
  outcomes: (object | Error)[] = [];
  readonly #wasUncertain: boolean[];

  constructor(
    head: Request,
    readonly riders: (Request & { entry?: string })[],
  ) {
    this.#wasUncertain = riders.map(({ uncertain }) => !!uncertain);
    this.entries = riders.map((rider, i) => {
      timeDoubt(rider);
      rider.uncertain = true;
      return `{"after":${JSON.stringify((riders[i - 1] ?? head).id)},${rider.entry!.slice(1)}`;
    });
  }

  answered(results: Result[]): void {
    this.outcomes = results.map((result, i) => {
      const { status, ...ack } = result;
      if (status === 200 && hasMembers(ack, ackMembers)) return ack;
      const { uncertain, failure } = new Rejected(status, stringify(result), 0);
      this.riders[i]!.uncertain = this.#wasUncertain[i] || uncertain;
      return failure;
    });
  }

  failed(uncertain: boolean): void {
    this.riders.forEach((rider, i) => (rider.uncertain = this.#wasUncertain[i] || uncertain));
  }
}
