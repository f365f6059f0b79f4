// One attempt at one node.

import { Asks } from "./asks.js";
import type { Ride } from "./chain.js";
import { Distance } from "./distance.js";
import { Problem, verdictOf } from "./errors.js";
import { clusterHeader, historyHeader, type Identity } from "./identity.js";
import { parse } from "./json.js";
import { Lookout } from "./lookout.js";

/** A node is told to answer in this much of our patience, and then silence means that it is lost. */
export const answerWithin = 0.75;
const longestRetryAfterMs = 60_000;
/** For which a silent node's answer is awaited in the background, and the most that distance adds to an attempt. */
const longestDistanceMs = 15_000;
/** Round trips of a request that needs a new connection. */
const mostTrips = 3;
export const standingPath = "/v1/cluster?brief=true";
/** Without it, a node keeps the newer codes from a client that gives an echo. */
const codesHeader = "Keelhaul-Codes";
/** Drawn for each attempt, and repeated by the node. */
const echoHeader = "Keelhaul-Echo";
export const ackMembers = ["position", "token", "duplicate", "reply"];

/** As much of `fetch` as the client uses. */
export type Fetch = (
  url: string,
  init: {
    method: string;
    headers: Record<string, string>;
    body?: string;
    signal: AbortSignal;
    redirect?: "manual";
    /** Ours: to call when the node has done its part of a handshake, so that the time to connect is not silence. */
    heard?: () => void;
  },
) => Promise<Response>;

/** A request, over all its attempts. */
export interface Request {
  path: string;
  /** That a node's 200 always has, and a proxy's page would not. */
  members?: readonly string[];
  /** Of the message, if it is a send. */
  id?: string;
  body?: string;
  headers?: Record<string, string>;
  /** An attempt may have been applied, or may yet be. */
  uncertain?: boolean;
  /** Of the present attempt, from {@link nextNumber}. It is drawn before any wait, which the caller may not see out. */
  number?: number;
  /** The numbers of all attempts that have carried it. Copies of the request share this. */
  attempts?: number[];
  /** It goes alone, and if its handler fails the cluster is to bar its earlier attempts. */
  settle?: boolean;
  /** When the attempt left that put it in doubt. */
  began?: Moment;
  /** Since when an earlier call with its id may have been applied. */
  repeats?: Moment;
  /** For how many seconds each of its sends has been in doubt, at the present attempt. */
  doubts?: number[];
  /** Takes along the sends that wait behind it. */
  board?: () => Ride | undefined;
}

/** A time by both clocks. */
export interface Moment {
  monotonicMs: number;
  wallMs: number;
}

export function moment(): Moment {
  return { monotonicMs: performance.now(), wallMs: Date.now() };
}

/** Call before each attempt at a send. One clock stands still while a machine sleeps, and the other may go back. */
export function timeDoubt(request: Request): void {
  const now = moment();
  request.began = (request.uncertain && request.began) || now;
  const began = request.repeats ?? request.began;
  request.doubts = [Math.floor(Math.max(now.monotonicMs - began.monotonicMs, now.wallMs - began.wallMs) / 1000)];
}

let sender: string | undefined;
let lastNumber = 0;

/** Numbers an attempt, so that a node can tell a delayed copy of a message from one that is sent anew. */
export function nextNumber(): number {
  sender ??= crypto.getRandomValues(new Uint32Array(3)).join("-");
  return ++lastNumber;
}

/** How long one attempt may take. */
export interface Patience {
  /** For which the node may stay silent. */
  ms: number;
  /** Of the call, by `performance.now()`. Handshakes give an attempt more time, but not beyond this. */
  deadline?: number;
  /** What the node is told, in place of the usual share of that. */
  answerWithinMs?: number;
  signal?: AbortSignal;
  /** Its answer is to be compared with the latest of the others. */
  isMeasurement?: boolean;
  /** Its answer is due at once, and it ends if another node takes over from this one. */
  watched?: boolean;
  /** Silence is counted in so many timers in a row, of which a busy spell of this process uses up only one. */
  steps?: number;
}

/** A 200, with what its headers say of the node's load. */
export interface Answer<T> {
  body: T;
  waitedMs: number;
  retryAfterMs: number;
}

/** Why an attempt is aborted, unless its caller has left. */
export class Silence extends Error {}

/** An answer other than 200, from a node or from a proxy before it. */
export class Rejected {
  failure: Error;
  readonly uncertain: boolean;
  readonly retryAfterMs: number;

  constructor(
    readonly status: number,
    text: string,
    retryAfterMs: number,
  ) {
    this.failure = verdictOf(status, text) ?? new Error(`got ${status}, and not from a Keelhaul node`);
    this.uncertain = status === 503 || !(this.failure instanceof Problem);
    // One node's 503 is no reason to keep away from the others.
    this.retryAfterMs = status === 429 || !(this.failure instanceof Problem) ? retryAfterMs : 0;
  }
}

/** One address. */
export class Node {
  readonly asks = new Asks();
  readonly lookout = new Lookout();
  #silent = false;
  #measuring = false;

  constructor(
    readonly url: string,
    private readonly token: () => string | undefined,
    private readonly fetch: Fetch,
    readonly identity: Identity,
    private readonly distance = new Distance(),
  ) {}

  /** Makes one attempt, and reads all of its answer. */
  async document<T>(request: Request, patience: Patience): Promise<Answer<T> & { headers: Headers }> {
    const answer = await this.open(request, patience);
    const body = parse(await whole(answer.body));
    if (!hasMembers(body, request.members ?? [])) throw new Error("got 200, and not from a Keelhaul node");
    return { ...answer, body: body as T };
  }

  /** Makes one attempt, as far as the headers of a 200. */
  async open(request: Request, patience: Patience): Promise<Answer<AsyncIterable<string>> & { headers: Headers }> {
    const { ms, deadline = Infinity, answerWithinMs = answerWithin * ms, steps = 1 } = patience;
    const { signal, isMeasurement, watched } = patience;
    const headers: Record<string, string> = { ...request.headers };
    headers["Keelhaul-Timeout-Ms"] = String(Math.max(Math.floor(answerWithinMs), 1));
    const echo = (headers[echoHeader] = crypto.randomUUID());
    headers[codesHeader] = "id_unverified, not_yet";
    const path = request.path.split("?")[0]!;
    if (path.includes("%")) headers["Keelhaul-Path"] = path; // so that the node can tell if a proxy has changed it
    if (request.body === undefined) headers["Cache-Control"] = "no-cache"; // nodes of earlier releases do not say no-store
    if (request.number) request.attempts?.push(request.number);
    if (request.number) headers["Keelhaul-Attempt"] = `${sender} ${request.number}${request.settle ? " settle" : ""}`;
    if (request.doubts?.some(Boolean)) headers["Keelhaul-Doubt-Seconds"] = request.doubts.join();
    const token = this.token();
    if (token) headers["Authorization"] = `Bearer ${token.trim()}`;
    if (this.identity.cluster) headers[clusterHeader] = this.identity.cluster;
    // Nodes of earlier releases heed only the second.
    if (this.identity.history) headers[historyHeader] = headers["Keelhaul-History"] = this.identity.history;

    // The time that it takes to reach a far node is not silence.
    const began = performance.now();
    const withDistance = () =>
      Math.max(ms, Math.min(ms + Math.min(mostTrips * this.distance.ms, longestDistanceMs), deadline - began));
    let silenceMs = withDistance();

    const attempt = new AbortController();
    const abort = (): void => {
      this.lookout.leave(abort, false); // a caller's fetch may not heed its signal
      attempt.abort(new (signal?.aborted ? Error : Silence)(`${this.url} stayed silent for too long`));
    };
    let watchdog: ReturnType<typeof setTimeout> | undefined;
    const abortIn = (ms: number, left = steps) => {
      watchdog = setTimeout(left > 1 ? () => abortIn(ms, left - 1) : abort, ms / steps);
    };
    const heard = () => {
      if (watchdog === undefined) return;
      clearTimeout(watchdog);
      abortIn(Math.min(silenceMs, deadline - performance.now()));
    };
    const patiently = async <T>(step: Promise<T>): Promise<T> => {
      abortIn(silenceMs);
      signal?.addEventListener("abort", abort);
      if (signal?.aborted) abort();
      try {
        return await step;
      } finally {
        clearTimeout(watchdog);
        watchdog = undefined;
        signal?.removeEventListener("abort", abort);
      }
    };

    // fetch does not say whether a request that failed had left, so we assume that it had.
    const wasUncertain = request.uncertain;
    request.uncertain = true;
    const { fetch } = this; // a browser's refuses to be called as a method
    const method = request.body === undefined ? "GET" : "POST";
    // No node redirects. The answer at the other end would say nothing of what became of the request here.
    const init = { method, headers, body: request.body, signal: attempt.signal, redirect: "manual", heard } as const;
    const fetching = fetch(this.url + request.path, init);
    if (watched) this.lookout.join(abort);
    const response = await patiently(fetching).catch((error) => {
      this.lookout.leave(abort, false);
      this.#silent = attempt.signal.aborted && !signal?.aborted;
      throw error;
    });
    this.lookout.leave(abort, true);
    this.#silent = false;
    // Nodes of earlier releases give no echo, and a proxy may drop it.
    if (response.redirected || (response.headers.get(echoHeader) ?? echo) !== echo) {
      response.body?.cancel().catch(() => {});
      attempt.abort(); // which closes the connection, unless all of the answer has come
      throw new Error(`${this.url} gave the answer to another request, as a cache or a faulty proxy does`);
    }
    if (this.#isOfAnotherCluster(response)) {
      response.body?.cancel().catch(() => {});
      throw new Error(`${this.url} answered for another cluster than ${this.identity.cluster}`);
    }

    async function* body(): AsyncGenerator<string> {
      if (!response.body) return;
      const reader = response.body.getReader();
      const decoder = new TextDecoder();
      try {
        for (let chunk; !(chunk = await patiently(reader.read())).done; ) {
          yield decoder.decode(chunk.value, { stream: true });
        }
      } finally {
        reader.cancel().catch(() => {}); // hangs up, if the caller has stopped early
      }
    }
    const number = (header: string) => Number(response.headers.get(header)) || 0;
    const retryAfterMs = Math.min(number("Keelhaul-Retry-Ms") || 1000 * number("Retry-After"), longestRetryAfterMs);
    if (response.status === 200) {
      this.identity.history ??= response.headers.get(historyHeader);
      if (!isMeasurement) this.distance.answered(began);
      silenceMs = withDistance(); // a stream would keep a distance that this answer has corrected
      return { body: body(), waitedMs: number("Keelhaul-Queue-Ms"), retryAfterMs, headers: response.headers };
    }
    const rejected = new Rejected(response.status, await whole(body()), retryAfterMs);
    const { failure } = rejected;
    request.uncertain = (wasUncertain && !(failure instanceof Problem && failure.settled)) || rejected.uncertain;
    const stranger = failure instanceof Problem && failure.code === "wrong_cluster" && !response.headers.has(historyHeader);
    if (stranger && !this.identity.replaced(this.url)) {
      rejected.failure = new Error(failure.message); // only the address is at fault
    }
    throw rejected;
  }

  /**
   * Finds out whether a silent node is only far. No call waits for this, so a paused one is left as soon as ever. If that
   * wakes and answers late, its next answer corrects the distance.
   */
  async measure(signal: AbortSignal): Promise<void> {
    if (!this.#silent || this.#measuring) return;
    this.#measuring = true;
    const began = performance.now();
    try {
      const patience = { ms: longestDistanceMs, deadline: began + longestDistanceMs, signal, isMeasurement: true };
      await this.document({ path: standingPath }, patience);
      this.distance.measured(began);
    } catch {} // it is gone, or no longer needed
    this.#measuring = false;
  }

  /**
   * Says whether another cluster has served a request that left before ours was known. A node that is failing does not
   * decide which is ours.
   */
  #isOfAnotherCluster({ status, headers }: Response): boolean {
    const cluster = headers.get(clusterHeader);
    if (!cluster || status === 421 || (status >= 500 && !this.identity.cluster)) return false;
    return !this.identity.heard(cluster);
  }
}

export function hasMembers(document: unknown, members: readonly string[]): boolean {
  return typeof document === "object" && document !== null && members.every((member) => member in document);
}

async function whole(chunks: AsyncIterable<string>): Promise<string> {
  let text = "";
  for await (const chunk of chunks) text += chunk;
  return text;
}
