// Gathers concurrent sends into one POST /v1/batch.
//
// Requests are spaced by `gapMs` for each one that is still under way, and the sends that come meanwhile share the
// next. So an idle client waits for no timer, batches grow with the load, and a silent node gets few connections.
//
// A batch is answered only when its slowest send is. So the node gets little time for it, after which it answers the
// rest and gives that one a 503.

import type { Result, Ride } from "./chain.js";
import { ackMembers, type Answer, answerWithin, hasMembers, Rejected } from "./exchange.js";
import type { Node, Patience, Request } from "./exchange.js";
import { stringify } from "./json.js";

const gapMs = 1;
const maxSends = 500;
// These count UTF-16 units, of up to three bytes each.
const fullLength = 256 << 10; // the send that crosses this is the last
const longestEntry = 64 << 10; // a longer send gains nothing from company

/** A send that waits for its batch. */
interface Waiter {
  request: Request;
  /** Its own, and its riders'. */
  entries: string[];
  ride?: Ride;
  patience: Patience;
  resolve(answer: Answer<unknown>): void;
  reject(error: unknown): void;
}

/** The sends that go by one node to one host. */
export class Batcher {
  #gathered: Waiter[] = [];
  #sends = 0;
  #length = 0;
  #timer?: ReturnType<typeof setTimeout>;
  #underWay = 0;
  /** When the latest request left. */
  #left = 0;
  /** How long the latest batch took, so that a far or busy node is given longer. */
  #tookMs = 0;

  /** The times are the bounds of what the node is given for a batch. */
  constructor(
    private readonly node: Node,
    private readonly leastMs: number,
    private readonly mostMs: number,
  ) {}

  /** Makes one attempt, with the same outcomes as `Node.document`. The entry is the send as a batch would hold it. */
  async send(request: Request, entry: string, patience: Patience): Promise<Answer<unknown>> {
    if (entry.length > longestEntry || answerWithin * patience.ms < this.#batchMs()) {
      return this.node.document(request, patience); // one in a hurry cannot wait for others
    }
    // Once it joins, it cannot be taken back. The batch gets a copy, since it may end after the caller has left.
    const copy = { ...request };
    request.uncertain = true;
    const { signal } = patience;
    let leave = () => {};
    try {
      return await new Promise((resolve, reject) => {
        leave = () => reject(signal?.reason);
        signal?.addEventListener("abort", leave);
        const ride = request.board?.();
        this.#join({ request: copy, entries: [entry, ...(ride?.entries ?? [])], ride, patience, resolve, reject });
      });
    } finally {
      signal?.removeEventListener("abort", leave);
      if (!signal?.aborted) request.uncertain = copy.uncertain;
    }
  }

  #batchMs(): number {
    return Math.min(Math.max(this.leastMs, 8 * this.#tookMs), this.mostMs);
  }

  #join(waiter: Waiter): void {
    this.#gathered.push(waiter);
    this.#sends += waiter.entries.length;
    for (const entry of waiter.entries) this.#length += entry.length;
    if (this.#sends >= maxSends || this.#length >= fullLength) void this.#flush();
    else if (this.#gathered.length === 1) queueMicrotask(() => this.#schedule()); // after the calls made with this one
  }

  #schedule(): void {
    clearTimeout(this.#timer);
    if (this.#gathered.length === 0) return;
    const waitMs = this.#left + gapMs * this.#underWay - performance.now();
    if (waitMs > 0) this.#timer = setTimeout(() => void this.#flush(), waitMs);
    else void this.#flush();
  }

  async #flush(): Promise<void> {
    const [waiters, sends] = [this.#gathered, this.#sends];
    clearTimeout(this.#timer);
    this.#gathered = [];
    this.#sends = this.#length = 0;
    this.#underWay++;
    this.#left = performance.now();
    await (sends === 1 ? this.#alone(waiters[0]!) : this.#post(waiters));
    this.#underWay--;
    this.#schedule();
  }

  #alone({ request, patience, resolve, reject }: Waiter): Promise<void> {
    return this.node.document(request, patience).then(resolve, reject);
  }

  async #post(waiters: Waiter[]): Promise<void> {
    const began = performance.now();
    const body = `{"sends":[${waiters.flatMap(({ entries }) => entries).join()}]}`;
    const number = Math.min(...waiters.map(({ request }) => request.number!));
    const sends = waiters.flatMap(({ request, ride }) => [request, ...(ride?.riders ?? [])]);
    for (const request of sends) request.attempts?.push(number);
    const batch: Request = { path: "/v1/batch", body, number, headers: { "Content-Type": "application/json" } };
    batch.doubts = sends.map((request) => request.doubts?.[0] ?? 0);
    const ms = Math.min(...waiters.map(({ patience }) => patience.ms));
    const deadline = Math.min(...waiters.map(({ patience }) => patience.deadline ?? Infinity));
    try {
      const answerWithinMs = Math.min(this.#batchMs(), answerWithin * ms);
      const answer = await this.node.document<{ results: Result[] }>(batch, { ms, deadline, answerWithinMs, watched: true });
      const { results } = answer.body;
      if (results.length !== sends.length) throw new Error(`${sends.length} sends got ${results.length} results`);
      const statuses = new Set(results.map(({ status }) => status));
      // Otherwise it took as long as a stuck actor made it.
      if (!statuses.has(503) || statuses.size === 1) this.#tookMs = performance.now() - began;
      const waitedMs = statuses.has(429) ? Infinity : answer.waitedMs;
      let at = 0;
      for (const waiter of waiters) {
        const [own, ...riders] = results.slice(at, (at += waiter.entries.length));
        if (!waiter.patience.signal?.aborted) waiter.ride?.answered(riders);
        deliver(waiter, { ...answer, body: own!, waitedMs });
      }
    } catch (error) {
      // A verdict on the whole, such as a proxy's that allows no batches, may not hold for each send.
      const splits = error instanceof Rejected && error.status < 500 && ![421, 429].includes(error.status);
      for (const waiter of waiters) {
        waiter.request.uncertain ||= batch.uncertain;
        if (!waiter.patience.signal?.aborted) waiter.ride?.failed(!!batch.uncertain); // or they may have gone again
        if (splits) void this.#alone(waiter);
        else waiter.reject(error);
      }
    }
  }
}

function deliver({ request, resolve, reject }: Waiter, answer: Answer<Result>): void {
  const { status, ...ack } = answer.body;
  if (status === 200 && hasMembers(ack, ackMembers)) return resolve({ ...answer, body: ack });
  const rejected = new Rejected(status, stringify(answer.body), answer.retryAfterMs);
  request.uncertain ||= rejected.uncertain;
  reject(rejected);
}
