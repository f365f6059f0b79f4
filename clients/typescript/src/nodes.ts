// Gets a request answered by one node or another.

import { Problem, problemOf, retryable, Unavailable } from "./errors.js";
import { Window } from "./window.js";

export const firstPauseMs = 25;
const longestPauseMs = 1000;
const longestRetryAfterMs = 60_000;
const maxHandlerFailures = 3; // or a message that always fails would be sent until its time-out

/** As much of `fetch` as the client uses. */
export type Fetch = (
  url: string,
  init: { method: string; headers: Record<string, string>; body?: string; signal: AbortSignal },
) => Promise<Response>;

/** A request, over all its attempts. */
export interface Request {
  path: string;
  body?: string;
  headers?: Record<string, string>;
  /** An attempt may have been applied, or may yet be. */
  uncertain?: boolean;
}

/** When a call stops trying. The deadline is by `performance.now()`. */
export interface Limit {
  deadline: number;
  signal?: AbortSignal;
}

/** An answer other than 200, from a node or from a proxy before it. */
class Rejected {
  readonly failure: Error;
  readonly refused: boolean;
  readonly retryAfterMs: number = 0;

  constructor(response: Response, text: string) {
    this.failure = problemOf(text) ?? new Error(`got ${response.status}, and not from a Keelhaul node`);
    this.refused = response.status === 429;
    // One node's 503 is no reason to keep away from the others.
    if (this.refused || !(this.failure instanceof Problem)) {
      this.retryAfterMs = Math.min(1000 * Number(response.headers.get("Retry-After")) || 0, longestRetryAfterMs);
    }
  }
}

/** Any node answers for any actor, so we keep to one until it fails us. */
export class Nodes {
  #current: number;
  readonly #window = new Window();

  constructor(
    private readonly urls: string[],
    private readonly token: () => string | undefined,
    private readonly fetch: Fetch,
    private readonly attemptTimeoutMs: number,
  ) {
    this.#current = Math.floor(Math.random() * urls.length); // so that clients spread out
  }

  /** Returns the JSON that answers a request. */
  document<T>(request: Request, limit: Limit): Promise<T> {
    return this.#persist(limit, async (url) => {
      const underWay = await this.#window.enter(limit.deadline, limit.signal);
      if (underWay === undefined) {
        throw new Unavailable("the time ran out behind other requests, as the cluster is busy");
      }
      let waitedMs: number | undefined;
      try {
        const patience = Math.min(this.attemptTimeoutMs, limit.deadline - performance.now());
        const { body, queueMs } = await this.#open(url, request, patience, 0.75 * patience, limit.signal);
        const document = JSON.parse(await whole(body));
        waitedMs = queueMs;
        return document;
      } catch (error) {
        // A refusal counts as the longest of waits. Other failures say nothing of the load.
        if (error instanceof Rejected && error.refused) waitedMs = Infinity;
        throw error;
      } finally {
        this.#window.leave(underWay, waitedMs);
      }
    });
  }

  /** Opens a stream, which fails if the node misses its heartbeat. */
  stream(request: Request, limit: Limit): Promise<AsyncIterable<string>> {
    const beat = Math.max(this.attemptTimeoutMs, 1000); // nodes beat no faster
    return this.#persist(limit, async (url) => (await this.#open(url, request, 2 * beat, beat, limit.signal)).body);
  }

  async #persist<T>({ deadline, signal }: Limit, attempt: (url: string) => Promise<T>): Promise<T> {
    let handlerFailures = 0;
    for (let longest = firstPauseMs; ; longest = Math.min(2 * longest, longestPauseMs)) {
      signal?.throwIfAborted();
      const index = this.#current;
      let failure: unknown;
      let least = longest / 2;
      try {
        return await attempt(this.urls[index]!);
      } catch (error) {
        failure = error instanceof Rejected ? error.failure : error;
        if (error instanceof Rejected) least = Math.max(least, error.retryAfterMs);
      }
      if (failure instanceof Problem) {
        if (failure.code === "handler_failed") handlerFailures++;
        if (!retryable(failure) || handlerFailures === maxHandlerFailures) throw failure;
      }
      signal?.throwIfAborted();
      if (failure instanceof Unavailable) throw failure; // which is no node's fault
      this.#current = (index + 1) % this.urls.length; // the same for all calls that failed there
      const pause = least * (1 + Math.random()); // callers that were refused together must not return together
      if (performance.now() + pause >= deadline) {
        throw new Unavailable(`gave up on ${this.urls[index]} and the rest: ${failure}`, { cause: failure });
      }
      await sleep(pause, signal);
    }
  }

  /** Makes one attempt. The node is told to answer before our patience ends, so silence means that it is lost. */
  async #open(url: string, request: Request, patienceMs: number, answerWithinMs: number, signal?: AbortSignal) {
    const headers: Record<string, string> = { ...request.headers };
    headers["Keelhaul-Timeout-Ms"] = String(Math.max(Math.floor(answerWithinMs), 1));
    const token = this.token();
    if (token) headers["Authorization"] = `Bearer ${token.trim()}`;

    const attempt = new AbortController();
    const patiently = async <T>(step: Promise<T>): Promise<T> => {
      const abort = () => attempt.abort(new Error(`${url} stayed silent for too long`));
      const watchdog = setTimeout(abort, patienceMs);
      signal?.addEventListener("abort", abort);
      if (signal?.aborted) abort();
      try {
        return await step;
      } finally {
        clearTimeout(watchdog);
        signal?.removeEventListener("abort", abort);
      }
    };

    // fetch does not say whether a request that failed had left, so we assume that it had.
    const wasUncertain = request.uncertain;
    request.uncertain = true;
    const { fetch } = this; // a browser's refuses to be called as a method
    const method = request.body === undefined ? "GET" : "POST";
    const response = await patiently(
      fetch(url + request.path, { method, headers, body: request.body, signal: attempt.signal }),
    );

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
    if (response.status === 200) {
      return { body: body(), queueMs: Number(response.headers.get("Keelhaul-Queue-Ms")) || 0 };
    }
    const rejected = new Rejected(response, await whole(body()));
    if (rejected.failure instanceof Problem && response.status !== 503) request.uncertain = wasUncertain;
    throw rejected;
  }
}

async function whole(chunks: AsyncIterable<string>): Promise<string> {
  let text = "";
  for await (const chunk of chunks) text += chunk;
  return text;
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
