// Gets a request answered by one node or another.

import { Batcher } from "./batcher.js";
import { Problem, retryable, Unavailable } from "./errors.js";
import { answerWithin, nextNumber, Rejected, standingPath, timeDoubt } from "./exchange.js";
import type { Node, Patience, Request } from "./exchange.js";
import { checkPath } from "./limits.js";
import type { Host, Routes } from "./routes.js";
import { Stream } from "./stream.js";

export const firstPauseMs = 25;
const longestPauseMs = 1000;
const longestTimerMs = 2 ** 31 - 1;
const batchMs = 500; // for which a stuck actor holds up the first attempts in its batch
const maxHandlerFailures = 3; // or a message that always fails would be sent until its time-out
// A send gets time to upload at this many bytes a millisecond, halved for each of its attempts that ran out of time.
const uploadSpeed = 2 << 10;
const maxCutOffs = 10;
const longUploadMs = 250; // from which on it goes alone
// Silence cuts attempts off too, and they would grow until one outlasted it by minutes. So after silence, a node gets a
// longer upload than this only if it answers a small request.
const blindUploadMs = 5000;
// Each attempt at a read begins the work anew, and a large state can take seconds to show. So once two have used up their
// time at nodes that were there to say so, each gets one attempt's time more than the last, up to so many.
const maxExtraAttempts = 4;
const silenceSteps = 8; // of a stream: more than the turns of the event loop that it takes to connect and be answered
const askedAtOnce = 5; // nodes, for where a watch starts
const askAgainWithinMs = 250; // if they fail at once, as on a connection that was dead
// After so many answers that came too late, the link itself is slow. Later questions look askAgainWithinMs further
// back. So a watch starts within that time of its call, either way, or it fails.
const [exactPeeks, maxPeeks] = [3, 8];

/** A request about one actor. */
export interface ActorRequest extends Request {
  slice: number;
  /** If it is a send, that as a batch would hold it. */
  entry?: string;
  /** Its caller has gone, so it is sent only to end the doubt. */
  abandoned?: boolean;
}

/** When a call stops trying. The deadline is by `performance.now()`. */
export interface Limit {
  deadline: number;
  signal?: AbortSignal;
}

/** One attempt. It calls `choose` when it is ready to leave, since nodes may be lost while it waits. */
type Attempt<T> = (host: Host, choose: () => Node, retry: boolean) => Promise<T>;

/** Any node answers for any actor, so a call goes to the host, and then round the others. */
export class Nodes {
  constructor(
    private readonly routes: Routes,
    private readonly attemptTimeoutMs: number,
  ) {}

  /** Returns the JSON that answers a request. */
  document<T>(request: ActorRequest, { deadline, signal }: Limit): Promise<T> {
    let cutOffs = 0;
    let silence = false;
    let attempts = 0;
    let timedOut = 0;
    return this.#persist(request, { deadline, signal }, async (host, choose, retry) => {
      const underWay = await host.window.enter(deadline, attempts++, signal);
      if (underWay === undefined) {
        throw new Unavailable("the time ran out behind other requests, as the cluster is busy");
      }
      let waitedMs: number | undefined;
      const uploadMs = ((request.entry?.length ?? 0) * 2 ** Math.min(cutOffs, maxCutOffs)) / uploadSpeed;
      const [alone, began] = [request.settle || uploadMs >= longUploadMs, performance.now()];
      const extraMs = Math.min(Math.max(timedOut - 1, 0), maxExtraAttempts) * this.attemptTimeoutMs;
      const mostMs = this.attemptTimeoutMs + extraMs + (alone ? uploadMs : 0);
      const patience = { ms: Math.min(mostMs, deadline - began), deadline, signal, watched: uploadMs < longUploadMs };
      try {
        signal?.throwIfAborted();
        const node = choose();
        if (silence && uploadMs > blindUploadMs) {
          const ms = Math.min(this.attemptTimeoutMs, patience.ms);
          await node.document({ path: standingPath }, { ms, deadline, signal }).catch((error) => {
            if (!(error instanceof Rejected)) throw error; // it is for the send to get a verdict
          });
          patience.ms = Math.min(patience.ms, deadline - performance.now());
        }
        if (request.entry) {
          request.number = nextNumber();
          timeDoubt(request);
        }
        const answer = await (request.entry && !alone
          ? this.#batcher(host, node, retry).send(request, request.entry, patience)
          : node.document(request, patience));
        [waitedMs, silence] = [answer.waitedMs, false];
        return answer.body as T;
      } catch (error) {
        silence = !(error instanceof Rejected);
        // A refusal counts as the longest of waits. Other failures say nothing of the load.
        if (error instanceof Rejected && error.status === 429) waitedMs = Infinity;
        const slow = performance.now() - began >= this.attemptTimeoutMs / 2;
        if (!request.entry && slow && error instanceof Rejected && error.status === 503) timedOut++;
        throw error;
      } finally {
        const tookMs = performance.now() - began;
        if (tookMs >= patience.ms / 2) cutOffs++;
        if (silence && !signal?.aborted && tookMs >= this.attemptTimeoutMs / 2) host.window.cutOff(underWay);
        else host.window.leave(underWay, waitedMs);
      }
    });
  }

  /** Returns the JSON that answers a request which may take so much longer. Its wait takes no place in a window. */
  poll<T>(request: ActorRequest, extraMs: number, limit: Limit): Promise<T> {
    return this.#persist(request, limit, (_, choose) => this.#poll(choose(), request, extraMs, limit));
  }

  /** Does as {@link poll}, for an answer that must be of this moment. */
  pollAtOnce<T>(request: ActorRequest, extraMs: number, limit: Limit, orElse: string): Promise<T> {
    return this.#atOnce(request, limit, (node, signal) => this.#poll(node, request, extraMs, { ...limit, signal }), orElse);
  }

  async #poll<T>(node: Node, request: ActorRequest, extraMs: number, { deadline, signal }: Limit): Promise<T> {
    const ms = Math.min(this.attemptTimeoutMs + extraMs, deadline - performance.now());
    const answerWithinMs = ms - Math.min(ms, this.attemptTimeoutMs) * (1 - answerWithin);
    return (await node.document<T>(request, { ms, answerWithinMs, deadline, signal })).body;
  }

  /** Opens a stream of turns from a position. Unlike a question about the present, it skips nothing by being late. */
  stream(request: ActorRequest, from: number, limit: Limit): Promise<Stream> {
    const patience = { ...this.#heartbeat(limit.signal), steps: silenceSteps };
    return this.#persist(request, limit, (_, choose) => Stream.open(choose(), request, patience, from));
  }

  /**
   * Returns where a watch without a position starts. A question that leaves late has the node look back. It may be late on
   * its way too. So it is asked again, unless its turn's age shows that to be from before the watch.
   */
  nextTurn(request: ActorRequest, limit: Limit): Promise<{ next: number; recoveries: number }> {
    const began = performance.now();
    const peek = async (node: Node, signal: AbortSignal) => {
      for (let peeks = 0; peeks < maxPeeks; peeks++) {
        const agoMs = Math.floor(performance.now() - began + (peeks >= exactPeeks ? askAgainWithinMs : 0));
        const late = agoMs > askAgainWithinMs;
        const asked = late ? { ...request, path: `${request.path}&ago_ms=${agoMs}` } : request;
        const stream = await Stream.open(node, asked, this.#heartbeat(signal));
        const came = performance.now();
        await stream.close();
        if (late && !stream.lookedBack) throw new Problem(503, "unavailable", "a node of an earlier release cannot say where the actor was");
        if (stream.ageMs === undefined || came - began <= stream.ageMs + askAgainWithinMs) return stream;
      }
      throw new Problem(503, "unavailable", "the node's answers come too late");
    };
    const orElse =
      "no node said where the actor is as the watch began, and to begin later could skip turns; " +
      "read it, and watch after that read";
    return this.#atOnce(request, limit, peek, orElse, { looksBack: true });
  }

  /**
   * Returns the first of several nodes' answers about the present. Any turn before the answer is left out, and nothing
   * shows it. So this is not retried at leisure, unless a late attempt `looksBack`. Then a crowd needs no spare
   * questions, and silent nodes are asked again one by one, since this process may have been too busy to hear them.
   * Nor is the time that a crowd takes to get through any node's fault, so the time-out begins anew while that moves.
   */
  async #atOnce<T>(
    request: ActorRequest,
    { deadline, signal }: Limit,
    attempt: (node: Node, signal: AbortSignal) => Promise<T>,
    orElse: string,
    { looksBack = false } = {},
  ): Promise<T> {
    checkPath(request.path);
    const over = new AbortController(); // for the attempts that have lost
    const end = () => over.abort();
    // Each node's attempts are repeated on their own, so that a silent node holds up no other's.
    const ask = async (node: Node): Promise<T | Problem> => {
      for (const began = performance.now(); ; ) {
        try {
          return await attempt(node, over.signal);
        } catch (error) {
          const failure = error instanceof Rejected ? error.failure : error;
          if (failure instanceof Problem && !retryable(failure) && this.routes.trusts(node)) return failure;
          if (over.signal.aborted || performance.now() > began + askAgainWithinMs) throw failure;
          await sleep(2 * firstPauseMs, over.signal);
          over.signal.throwIfAborted();
        }
      }
    };
    signal?.throwIfAborted();
    signal?.addEventListener("abort", end);
    const nodes = this.routes.several(this.routes.host(request.slice), askedAtOnce);
    const timeoutMs = deadline - performance.now();
    const timeOut = () => {
      const later = Math.max(...nodes.map((node) => node.asks.movedAt)) + timeoutMs;
      if (looksBack && later > performance.now()) timer = atDeadline(later, timeOut);
      else end();
    };
    let timer = atDeadline(deadline, timeOut);
    try {
      const first = this.routes.anyUp(nodes)!;
      const inTurn = (node: Node) => node.asks.run(() => ask(node), over.signal, looksBack);
      const unable = new Set<Node>(); // they have said so
      const noted = (node: Node, asking: Promise<T | Problem>) =>
        asking.catch((error) => {
          if (error instanceof Problem && error.code !== "overloaded") unable.add(node);
          throw error;
        });
      const firstOf = (asks: Promise<T | Problem>[]) => Promise.any(asks).catch((all: AggregateError) => all);
      const spare = nodes.filter((node) => node !== first && !(looksBack && node.asks.full));
      const asking = looksBack ? first.asks.runAhead(() => ask(first), over.signal) : ask(first);
      let answer = await firstOf([noted(first, asking), ...spare.map((node) => noted(node, inTurn(node)))]);
      for (let at = nodes.indexOf(first) + 1; looksBack && answer instanceof AggregateError; at++) {
        if (over.signal.aborted || unable.size === nodes.length) break;
        const node = nodes[at % nodes.length]!;
        if (!unable.has(node)) answer = await firstOf([noted(node, inTurn(node))]);
      }
      if (answer instanceof Problem) throw answer;
      if (!(answer instanceof AggregateError)) return answer;
      signal?.throwIfAborted();
      throw new Unavailable(`${orElse}: ${answer.errors[0]}`, { cause: answer.errors[0] });
    } finally {
      clearTimeout(timer);
      signal?.removeEventListener("abort", end);
      end();
    }
  }

  /** A stream fails if the node misses its heartbeat. */
  #heartbeat(signal?: AbortSignal): Patience {
    const beat = Math.max(this.attemptTimeoutMs, 1000); // nodes beat no faster
    return { ms: 2 * beat, answerWithinMs: beat, signal };
  }

  /** Retries have batches of their own, with all the time there is: they may well be slow again. */
  #batcher(host: Host, node: Node, retry: boolean): Batcher {
    let batchers = host.batchers.get(node);
    if (!batchers) {
      const mostMs = answerWithin * this.attemptTimeoutMs;
      batchers = { first: new Batcher(node, batchMs, mostMs), retries: new Batcher(node, mostMs, mostMs) };
      host.batchers.set(node, batchers);
    }
    return retry ? batchers.retries : batchers.first;
  }

  async #persist<T>(request: ActorRequest, limit: Limit, attempt: Attempt<T>): Promise<T> {
    checkPath(request.path);
    let over: AbortController | undefined; // a measurement that outlived its call would keep the process from ending
    try {
      return await this.#retry(request, limit, attempt, (node) => node.measure((over ??= new AbortController()).signal));
    } finally {
      over?.abort();
    }
  }

  async #retry<T>(
    request: ActorRequest,
    { deadline, signal }: Limit,
    attempt: Attempt<T>,
    measure: (node: Node) => void,
  ): Promise<T> {
    const tried = new Set<Node>();
    let handlerFailures = 0;
    let retry = request.uncertain ?? false; // an earlier call may have left it in doubt
    for (let longest = firstPauseMs; ; longest = Math.min(2 * longest, longestPauseMs)) {
      signal?.throwIfAborted();
      const host = this.routes.host(request.slice);
      let node!: Node;
      let failure: unknown;
      let least = longest / 2;
      try {
        const result = await attempt(host, () => (node = this.routes.choose(host.node, tried)), retry);
        this.routes.answered(node);
        return result;
      } catch (error) {
        failure = error instanceof Rejected ? error.failure : error;
        if (error instanceof Rejected) least = Math.max(least, error.retryAfterMs);
      }
      if (failure instanceof Problem) {
        if (failure.code === "handler_failed") {
          handlerFailures++;
          request.settle ||= request.uncertain;
        }
        // A batch's answer ends no doubt.
        if (["not_yet", "invalid"].includes(failure.code) && request.uncertain && !request.settle) request.settle = true;
        else if (!retryable(failure) || handlerFailures === maxHandlerFailures) throw failure;
        // One more attempt could only put it in doubt again.
        if (request.abandoned && failure.settled && !request.uncertain) throw failure;
      }
      signal?.throwIfAborted();
      if (failure instanceof Unavailable) throw failure; // which is no node's fault
      if (!(failure instanceof Problem) || failure.code === "minority") this.routes.lost(node);
      tried.add(node);
      retry = true;
      const pause = least * (1 + Math.random()); // callers that were refused together must not return together
      if (performance.now() + pause >= deadline) {
        throw new Unavailable(`gave up on ${node.url} and the rest: ${failure}`, { cause: failure });
      }
      measure(node);
      await sleep(pause, signal);
    }
  }
}

export function atDeadline(deadline: number, then: () => void): ReturnType<typeof setTimeout> {
  return setTimeout(then, Math.min(deadline - performance.now(), longestTimerMs));
}

/** Waits for a time, or until the signal. */
export function sleep(ms: number, signal?: AbortSignal): Promise<void> {
  return new Promise((resolve) => {
    const wake = () => {
      clearTimeout(timer);
      signal?.removeEventListener("abort", wake);
      resolve();
    };
    const timer = setTimeout(wake, ms);
    signal?.addEventListener("abort", wake);
  });
}
