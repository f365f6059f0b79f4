import { lookup } from "node:dns";
import http, { type Agent, type ClientRequest, type IncomingMessage } from "node:http";
import https, { type RequestOptions } from "node:https";
import type { LookupFunction } from "node:net";
import type { Duplex } from "node:stream";
import { type Fetch, Silence } from "./exchange.js";
import { proxyFor, tunnel } from "./proxy.js";

const maxHandshakes = 8;
const handshakeMs = 200; // after which one no longer counts: its node is far, or paused

/** Node keeps a request's `signal` from its agent, so that goes under another name too. */
type Dial = RequestOptions & { attempt: AbortSignal };

/** Returns a `fetch` on connections of our own. With no text for `ca` it trusts the system's authorities. `lost` says that each name has failed already. */
export function pooled(ca: () => string, lost: boolean): Fetch {
  const pools = new Map<string, Pool>();
  return async (url, { body, redirect: _neverFollowed, heard = () => {}, ...init }) => {
    const { origin } = new URL(url);
    const pool = pools.get(origin) ?? new Pool(origin.startsWith("https:") ? https : http, new URL(origin), ca, lost);
    pools.set(origin, pool);
    const answer = await new Promise<IncomingMessage>((resolve, reject) => {
      pool.request(url, init, reject, (sent) => {
        if (!sent.reusedSocket) {
          sent.once("socket", (socket) => socket.once("connect", heard).once("secureConnect", heard));
        }
        // With a string for a body, Node would write the headers as UTF-8 too, and so encode an id twice.
        sent.on("response", resolve).end(Buffer.from(body ?? ""));
      });
    });
    const headers = Object.entries(answer.headers).map(([name, value]) => [name, String(value)]);
    return new Response(answer, { status: answer.statusCode, headers: Object.fromEntries(headers) });
  };
}

/**
 * The connections to one address. Only a few are opened at a time, and other requests take the first that is free.
 *
 * An Agent alone opens one for each request that finds none free. A handshake costs as much as several requests, so a
 * process that fell behind would fall ever further. Its `maxSockets` would let watches and slow actors shut others out.
 */
class Pool {
  readonly #agent: Agent;
  readonly #waiting = new Set<() => void>();
  readonly #freedAt = new WeakMap<Duplex, number>();
  #handshakes = 0;
  #everLost: boolean;
  #dials = 0; // since then

  constructor(
    private readonly protocol: typeof http | typeof https,
    origin: URL,
    ca: () => string,
    lost: boolean,
  ) {
    this.#everLost = lost;
    const agent: Agent = (this.#agent = new protocol.Agent({ keepAlive: true }));
    agent.on("free", (socket: Duplex) => {
      this.#freedAt.set(socket, performance.now());
      this.#admit();
    });
    const connect = agent.createConnection.bind(agent);
    let latest = ca();
    const proxy = proxyFor(origin);
    agent.createConnection = (options, done) => {
      try {
        latest = ca() || latest; // with no text, Node would trust the system's authorities
      } catch {} // the file may be missing for a moment
      if (!proxy) return connect({ ...options, ca: latest, lookup: this.#lookup } as RequestOptions, done);
      tunnel(proxy, origin, (options as Dial).attempt)
        .then((socket) => connect({ ...options, ca: latest, socket } as RequestOptions)!)
        .then((secure) => done!(null, secure), done as (error: Error) => void);
      return undefined as never; // Node then waits for `done`, though its types do not say so
    };
  }

  /** Goes round a name's addresses once it has failed. A paused node's kernel still connects, and would win every dial. */
  readonly #lookup: LookupFunction = (host, options, done) =>
    lookup(host, { ...options, all: true }, (error, all) => {
      if (error) return done(error, []);
      all.push(...all.splice(0, this.#everLost ? ++this.#dials % all.length : 0));
      return options.all ? done(null, all) : done(null, all[0]!.address, all[0]!.family);
    });

  request(
    url: string,
    options: RequestOptions & { signal: AbortSignal },
    fail: (error: unknown) => void,
    send: (request: ClientRequest) => void,
  ): void {
    const { signal } = options;
    signal.throwIfAborted();
    const began = performance.now();
    const giveUp = () => {
      this.#everLost ||= signal.reason instanceof Silence;
      if (signal.reason instanceof Silence) this.#closeIdle(began);
      if (this.#waiting.delete(start)) fail(signal.reason);
    };
    const start = () => {
      try {
        const dial: Dial = { ...options, agent: this.#agent, attempt: signal };
        const sent = this.protocol.request(url, dial).on("error", fail);
        sent.once("response", ({ statusCode }) => (this.#everLost ||= statusCode === 503));
        if (!sent.reusedSocket) {
          this.#countHandshake(sent);
          // A write may fail after Node has taken its own listener off, and an error that nobody hears ends the process.
          sent.once("socket", (socket) => socket.on("error", () => {}));
        }
        send(sent);
      } catch (error) {
        fail(error);
      }
    };
    signal.addEventListener("abort", giveUp);
    this.#waiting.add(start);
    this.#admit();
  }

  /**
   * Closes the connections that nothing has used after that time. A balancer or a firewall may lead new ones to a sound
   * node while the old ones stay silent, and each attempt would wait on another of those.
   */
  #closeIdle(since: number): void {
    for (const socket of Object.values(this.#agent.freeSockets).flatMap((sockets) => sockets ?? [])) {
      if (this.#freedAt.get(socket)! <= since) socket.destroy();
    }
  }

  #admit(): void {
    for (const start of this.#waiting) {
      if (this.#handshakes >= maxHandshakes && Object.keys(this.#agent.freeSockets).length === 0) return;
      this.#waiting.delete(start);
      start();
    }
  }

  #countHandshake(sent: ClientRequest): void {
    this.#handshakes++;
    void new Promise((ended) => {
      sent.once("socket", (socket) => socket.once("secureConnect", ended)).once("close", ended);
      setTimeout(ended, handshakeMs).unref();
    }).then(() => {
      this.#handshakes--;
      this.#admit();
    });
  }
}
