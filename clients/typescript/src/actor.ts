import { entries, type Item, type Pending } from "./browse.js";
import { actorPath, type CallOptions, limitOf, needString, segment } from "./call.js";
import type { Ack, ActorType, Snapshot, Turn } from "./documents.js";
import { Problem, problemOf, retryable, Unknown } from "./errors.js";
import { ackMembers } from "./exchange.js";
import { sliceOf } from "./hash.js";
import { parse, stringify } from "./json.js";
import { checkSizes } from "./limits.js";
import type { Lines, Send } from "./lines.js";
import { type ActorRequest, firstPauseMs, type Limit, type Nodes, sleep } from "./nodes.js";
import { lastTokenHeader, peek, recoveriesHeader, type Stream } from "./stream.js";

export interface SendOptions extends CallOptions {
  /**
   * Take it from whatever caused the message, so that it is safe to send again even after this program has crashed.
   * Without one, a random id covers this call's own retries. One that is null, or empty, is an error.
   */
  id?: string;
}

/** An actor's address, from `Client.actor`. It costs nothing to make. */
export class Actor<T extends ActorType = ActorType> {
  readonly #path: string;
  readonly #slice: number;

  constructor(
    private readonly nodes: Nodes,
    private readonly lines: Lines,
    private readonly timeoutMs: number,
    readonly type: string,
    readonly key: string,
    /** Its sends have come through {@link Lines.arrive} already. */
    private readonly arrived = false,
  ) {
    this.#path = actorPath(type, key);
    this.#slice = sliceOf(type, key);
  }

  /** Has a message applied exactly once, and resolves when that is saved. Calls apply in order, awaited or not. */
  async send<M extends keyof T["messages"] & string>(
    message: M,
    body: T["messages"][M]["body"],
    { id = crypto.randomUUID(), ...options }: SendOptions = {},
  ): Promise<Ack<T["messages"][M]["reply"]>> {
    const request = sendOf(this.type, this.key, message, body, id);
    try {
      type Answer = Ack<T["messages"][M]["reply"]> & { taken_in?: number };
      const sent = this.lines.send<Answer>(this.#path, request, this.#limit(options), this.arrived ? undefined : this.type);
      const { taken_in: takenIn, ...ack } = await sent;
      return takenIn && request.attempts?.includes(takenIn) ? { ...ack, duplicate: false } : ack;
    } catch (error) {
      throw request.uncertain || request.repeat ? new Unknown(id, error) : error;
    }
  }

  /**
   * Takes the state, collections and timers, and the bodies and replies of all turns, out of every answer.
   *
   * The token needs the role "erase". An erasure is a message, and is ordered and fails as in {@link send}.
   * It counts once for its `id`, so to repeat it does not erase the turns that have come since.
   */
  erase(options: SendOptions = {}): Promise<Ack> {
    return (this as Actor).send("$erase", {}, options);
  }

  /**
   * Gives up a message whose send ended in {@link Unknown}, and lets the actor's later messages go. It is still applied
   * at most once, but if a delayed copy is applied after all, that may be after them.
   *
   * This is the way past `Blocked` when the cause cannot be mended.
   *
   * It also frees an id that has got "expired", whose next use is then a new message. For any other it does nothing.
   */
  async forget(id: string, options: CallOptions = {}): Promise<void> {
    return this.lines.forget(this.type, this.#path, needString("an id", id), this.#limit(options));
  }

  /** Returns the state, with every turn that was committed before the call. */
  async read(options: CallOptions = {}): Promise<Snapshot<T["state"]>> {
    return this.nodes.document(this.#get("", ["position", "state"]), this.#limit(options));
  }

  /** Yields a collection's items, in the order of their keys. Each page is as of one turn, and has the time-out. */
  items<V = unknown>(collection: string, options: CallOptions & { after?: string } = {}): AsyncGenerator<Item<V>, void> {
    const path = `${this.#path}/collections/${segment("a collection's name", collection)}?`;
    return entries(this.nodes, { path, member: "items", slice: this.#slice }, () => this.#limit(options), options.after ?? "");
  }

  /** Returns the timers, the open questions and calls, and the undelivered mail. */
  async pending(options: CallOptions = {}): Promise<Pending> {
    return this.nodes.document(this.#get("/pending", ["timers", "outbox"]), this.#limit(options));
  }

  /**
   * Yields the turns that are still kept, from a position on. The time-out is for each page. It ends with the `Problem`
   * "expired" if a forced recovery has replaced the turns that it has yielded, or the next has outlived the retention.
   */
  async *history({ from = 1, ...options }: CallOptions & { from?: number } = {}): AsyncGenerator<Turn, void> {
    const page = async (query: string, last?: Turn) => {
      const request = this.#get(`/history?${query}`, ["turns"]);
      if (last) request.headers = { [lastTokenHeader]: String(last.token) };
      return (await this.nodes.document<{ turns: Turn[] }>(request, this.#limit(options))).turns;
    };
    for (let last: Turn | undefined; ; ) {
      const turns = await page(`from=${last ? last.position + 1 : from}`, last);
      if (turns.length === 0) return;
      if (last && turns[0]!.token !== last.token) {
        // Another host has taken over, perhaps after a forced recovery. Nodes of earlier releases do not check that.
        const [now] = await page(`from=${last.position}&limit=1`);
        if (now?.position === last.position && now.token !== last.token) {
          throw new Problem(410, "expired", `a forced recovery has lost turn ${last.position}; begin again`);
        }
      }
      last = { ...turns.at(-1)! };
      yield* turns;
    }
  }

  /**
   * Yields turns as they are committed, each once and in order, whatever nodes fail meanwhile.
   *
   * It starts `after` a read of this actor, or at a position, or else with the actor's next turn. That is as the first
   * node to answer sees it, a round trip after the iteration begins as a rule. A question that leaves later has the
   * actor's host look back. If that cannot, as after a failover, the watch fails, since to begin later could skip turns.
   *
   * It ends only with an error: `Unavailable` for that, or if no node can be reached within the time-out; the signal's;
   * or the `Problem` "expired", if the history no longer has the next turn, or a forced recovery has lost the last.
   *
   * A forced recovery or a restore gives positions out again. So once the actor's shard has had one, a `from` above 1
   * needs the token of the turn before it as `lastToken`, or the watch ends with "expired". So does one `after` a read
   * from before the recovery. A program that saves its place should save the token too.
   */
  async *watch({
    after,
    from,
    lastToken,
    ...options
  }: CallOptions & { after?: Snapshot; from?: number; lastToken?: number | bigint } = {}): AsyncGenerator<Turn, void> {
    if (from === undefined && lastToken) throw new TypeError("lastToken needs from");
    if (after !== undefined && from !== undefined) throw new TypeError("give from or after, not both");
    if (after !== undefined && after?.position === undefined) throw new TypeError("after is what read() has returned");
    let recoveries = 0;
    if (after) [from, recoveries] = [Number(after.position) + 1, after.recoveries ?? 0];
    if (from === undefined) ({ next: from, recoveries } = await this.nodes.nextTurn(this.#get(peek), this.#limit(options)));
    for (let token = lastToken ? String(lastToken) : null; ; ) {
      const request = this.#get(`/watch?from=${from}`);
      request.headers = { [recoveriesHeader]: String(recoveries), ...(token && { [lastTokenHeader]: token }) };
      const stream: Stream = await this.nodes.stream(request, from, this.#limit(options));
      token ??= stream.lastToken;
      recoveries = stream.recoveries || recoveries; // the node has found that the position holds as of this
      for await (const { event, data = "", recoveries: count } of stream) {
        if (count) recoveries = Number(count);
        if (event === "turn") {
          const turn = parse(data) as Turn;
          token = String(turn.token);
          yield turn;
        }
        const problem = event === "problem" && problemOf(data);
        // A verdict on the stream's token may not hold for the current one.
        if (problem && !retryable(problem) && ![401, 403].includes(problem.status)) throw problem;
      }
      from = stream.next;
      await sleep(firstPauseMs * (1 + 3 * Math.random()), options.signal);
    }
  }

  #get(view: string, members?: string[]): ActorRequest {
    return { path: this.#path + view, members, slice: this.#slice };
  }

  #limit(options: CallOptions): Limit {
    return limitOf(options, this.timeoutMs);
  }
}

/**
 * A header holds bytes, one to a character. HTTP would trim a space at either end, and so make two ids one. So would
 * encoding half a surrogate pair, which a batch spells in another way.
 */
function headerOf(id: string): string {
  if (/^ | $|[\x00-\x1f\x7f\p{Surrogate}]/u.test(id)) {
    throw new TypeError(`the id ${JSON.stringify(id)} has a control character, half a character, or a space at one end`);
  }
  return String.fromCharCode(...new TextEncoder().encode(id));
}

/** Checks a message, and makes the request that carries it. */
export function sendOf(type: string, key: string, message: string, body: unknown, id: string): Send {
  needString("an id", id);
  needString("a message's name", message);
  const encoded = stringify(body ?? {});
  checkSizes(type, key, message, id, encoded);
  const envelope = JSON.stringify({ type, key, message, id });
  return {
    id,
    members: ackMembers,
    attempts: [],
    slice: sliceOf(type, key),
    path: `${actorPath(type, key)}/${segment("a message's name", message)}`,
    body: encoded,
    entry: `${envelope.slice(0, -1)},"body":${encoded}}`,
    headers: { "Idempotency-Key": headerOf(id), "Content-Type": "application/json" },
  };
}
