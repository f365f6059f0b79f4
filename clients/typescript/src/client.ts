import { defaultFetch } from "#fetch";
import { Actor } from "./actor.js";
import { entries, type Listed } from "./browse.js";
import { type CallOptions, escaped, limitOf, segment } from "./call.js";
import { Distance } from "./distance.js";
import type { ActorType } from "./documents.js";
import { type Fetch, Node } from "./exchange.js";
import { type FeedOptions, type FeedPage, pages } from "./feed.js";
import { Identity } from "./identity.js";
import { Lines } from "./lines.js";
import { Nodes } from "./nodes.js";
import { Query, type Where } from "./query.js";
import { Routes } from "./routes.js";
import { addresses, bareToken, milliseconds } from "./settings.js";
import { Webhook } from "./webhook.js";

export interface ClientOptions {
  /** Some of the nodes, or a load balancer before them. It finds the others, and uses those that it can reach. */
  urls: string | readonly string[];
  /** From `keelhaul token add`, or a function that gives the current one. It goes only over HTTPS. */
  token?: string | (() => string);
  /** In place of the global one: `trusting(ca)` from "keelhaul/node", say. */
  fetch?: Fetch;
  /** How long a call keeps trying, unless it says otherwise: 30 s by default. It may be `Infinity`. */
  timeoutMs?: number;
  /** How long a node may stay silent before another is tried: 2 s by default. A far one gets more. */
  attemptTimeoutMs?: number;
}

/** A cluster, as seen from this process. Make one, and share it. */
export class Client {
  readonly #nodes: Nodes;
  readonly #lines: Lines;
  readonly #timeoutMs: number;

  constructor({ urls, token, fetch = defaultFetch(), timeoutMs = 30_000, attemptTimeoutMs = 2000 }: ClientOptions) {
    const bases = addresses(urls);
    const given = typeof token === "function" ? token : bareToken(token);
    if (given && !bases.every((url) => url.startsWith("https:"))) {
      throw new TypeError("a token is never sent in the clear; use https:// addresses");
    }
    if (Math.min(milliseconds("timeoutMs", timeoutMs), milliseconds("attemptTimeoutMs", attemptTimeoutMs)) <= 0) {
      throw new TypeError("timeoutMs and attemptTimeoutMs must be above 0; Infinity has no end");
    }
    const currentToken = typeof given === "function" ? given : () => given;
    const [identity, distance] = [new Identity(bases), new Distance()];
    const routes = new Routes(bases, (url) => new Node(url, currentToken, fetch, identity, distance), attemptTimeoutMs);
    this.#nodes = new Nodes(routes, attemptTimeoutMs);
    this.#lines = new Lines(this.#nodes);
    this.#timeoutMs = timeoutMs;
  }

  /** Addresses an actor. There is no need to create one. */
  actor<T extends ActorType = ActorType>(type: string, key: string): Actor<T> {
    return new Actor(this.#nodes, this.#lines, this.#timeoutMs, type, key);
  }

  /** Addresses a kind of message whose bodies have their own ids, or their actors' keys. */
  webhook(type: string, message: string): Webhook {
    return new Webhook(this.#nodes, this.#lines, this.#timeoutMs, type, message);
  }

  /**
   * Yields the actors of a type that have state, and whose keys begin with `prefix`, in no useful order.
   * One that has state throughout comes exactly once. The time-out is for each page.
   */
  list(type: string, options: CallOptions & { prefix?: string } = {}): AsyncGenerator<Listed, void> {
    const { prefix = "" } = options;
    const path = `/v1/actors/${segment("an actor's type", type)}?prefix=${escaped("a prefix", prefix)}&`;
    const slice = Math.floor(Math.random() * 2 ** 14); // any node will do
    const wanted = ({ key }: Listed) => key.startsWith(prefix); // nodes of earlier releases list all
    return entries(this.#nodes, { path, member: "actors", slice }, () => limitOf(options, this.#timeoutMs), "", wanted);
  }

  /**
   * Finds the actors whose values in an index meet all the conditions, in the order of those values.
   *
   * An actor that keeps such a value throughout comes exactly once. One whose value changes meanwhile may be missed, or
   * come under each. The time-out is for each page, and covers the wait while the index is being built.
   */
  find(type: string, index: string, where: Where = {}, options: CallOptions = {}): Query {
    return new Query(this.#nodes, type, index, where, () => limitOf(options, this.#timeoutMs));
  }

  /**
   * Yields the committed turns of some types, a page at a time: each turn once, and each actor's in order. A page may be
   * empty. Save its cursor together with whatever is made of it. The time-out is for each page, beyond its wait for turns.
   *
   * It ends with the `Problem` "expired" if turns may have been missed: the cursor is older than the retention, or from
   * before a restore or a forced recovery. Begin again then, with `start: "copy"`.
   *
   * A start "now" is fixed as a watch's is. If no node answers that attempt it ends with `Unavailable`, since to begin
   * later could skip turns.
   */
  feed<T extends ActorType = ActorType>(
    types: string | readonly string[],
    options: FeedOptions = {},
  ): AsyncGenerator<FeedPage<T["state"]>, void> {
    return pages(this.#nodes, typeof types === "string" ? [types] : types, options, () => limitOf(options, this.#timeoutMs));
  }
}
