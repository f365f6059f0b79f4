// Knows each actor's host, and which nodes can be reached from here.
//
// All of it may be wrong at no cost but time, since every node answers for every actor. So no call waits for it: calls
// start the requests that fetch the table and probe nodes, and meanwhile use what is known. There is no timer.

import type { Batcher } from "./batcher.js";
import { type Node, standingPath } from "./exchange.js";
import { Window } from "./window.js";

// A table is fetched when it is this old, and has had so many uses or one for each of its shards.
// To a client that makes fewer calls, it would cost more than it saves.
const tableLifeMs = 5000;
const tableUses = 32;
const firstProbeGapMs = 500;
const longestProbeGapMs = 30_000;
const urgentProbeGapMs = 2000; // the longest while no node is up, since calls then wait for a probe
const maxProbes = 8; // at once: behind a load balancer, every one may hang
const maxEnquiries = 4; // at once: when many nodes are late, the likely cause is overload
const hostingHeader = "Keelhaul-Hosting";

/** What is bound for one host, by whichever node. Kept apart, a dead host holds up only its own actors. */
export class Host {
  node?: Node;
  readonly window = new Window();
  /** By the node that they go through. */
  readonly batchers = new WeakMap<Node, { first: Batcher; retries: Batcher }>();
}

interface Table {
  urls: Record<string, string>;
  shards: { shard?: number; start: number; host: string; replicas?: string[] }[];
}

interface Shard {
  id?: number;
  start: number;
  host: Host;
  replicas: Host[];
}

interface Standing {
  id?: string;
  in_majority: boolean;
  waiting?: string;
}

export class Routes {
  readonly #seeds: Node[];
  readonly #scheme: RegExp;
  /** Its id, once there is a table. */
  #cluster?: string;
  /** By URL, the seeds first. */
  #nodes: Map<string, Node>;
  /** The nodes that get no calls until they pass a probe. */
  readonly #down = new WeakMap<Node, { lastProbe: number; nextProbe: number; gapMs: number }>();
  #probes = 0;
  readonly #asked = new Set<Host>(); // what they host
  #shards: Shard[] = [{ start: 0, host: new Host(), replicas: [] }]; // at first, one stands for all
  #named = new Map<string, Host>();
  #uses = 0;
  #nextFetch = 0;

  constructor(
    urls: string[],
    private readonly newNode: (url: string) => Node,
    private readonly patienceMs: number,
  ) {
    this.#nodes = new Map(fromAnywhere(urls).map((url) => [url, newNode(url)])); // so that clients spread out
    this.#seeds = [...this.#nodes.values()];
    this.#scheme = urls.some((url) => url.startsWith("https:")) ? /^https:\/\// : /^https?:\/\//;
  }

  /** Looks a slice up, and has the table fetched if it is due. */
  host(slice: number): Host {
    if (++this.#uses >= Math.max(tableUses, this.#shards.length) && performance.now() >= this.#nextFetch) {
      this.#uses = 0;
      this.#nextFetch = performance.now() + tableLifeMs;
      void this.#fetch(this.choose(undefined, new Set()));
    }
    let [low, high] = [0, this.#shards.length];
    while (high - low > 1) {
      const middle = (low + high) >> 1;
      if (this.#shards[middle]!.start <= slice) low = middle;
      else high = middle;
    }
    return this.#shards[low]!.host;
  }

  /** Returns the best node that a call has not tried. When it has tried all, it begins again. */
  choose(host: Node | undefined, tried: Set<Node>): Node {
    for (const node of this.#candidates(host)) if (!tried.has(node)) return node;
    tried.clear();
    return this.choose(host, tried);
  }

  /**
   * Returns the nodes that are likeliest to answer, and at least one. Those that are down come last. They may never
   * have been needed, and there is no time for a probe.
   */
  several(host: Host, most: number): Node[] {
    return [...new Set([...this.#candidates(host.node), ...this.#seeds, ...this.#nodes.values()])].slice(0, most);
  }

  anyUp(nodes: Node[]): Node | undefined {
    return fromAnywhere(nodes.filter((node) => !this.#down.has(node)))[0] ?? nodes[0];
  }

  /** Says whether a node's verdict counts. From here, an advertised address may lead to some other cluster. */
  trusts(node: Node): boolean {
    return !this.#down.has(node) || this.#seeds.includes(node);
  }

  answered(node: Node): void {
    this.#down.delete(node);
  }

  /** Keeps calls from a node, so that a paused one costs each of them one time-out at most. */
  lost(node: Node, firstProbeMs = firstProbeGapMs): void {
    if (this.#down.has(node)) return;
    this.#down.set(node, { lastProbe: Infinity, nextProbe: performance.now() + firstProbeMs, gapMs: firstProbeGapMs });
  }

  /** Yields the nodes to use, the best first, and at least one. */
  *#candidates(host?: Node): Generator<Node> {
    if (host && this.#usable(host)) yield host;
    for (const seed of this.#seeds) if (this.#usable(seed)) yield seed;
    const up = [...this.#nodes.values()].filter((node) => !this.#down.has(node));
    yield* up;
    if (up.length > 0 && this.#cluster) return;
    // The seeds may be gone for good. The order is drawn, or nodes that hang could take every probe.
    for (const node of fromAnywhere([...this.#nodes.values()])) this.#usable(node, urgentProbeGapMs);
    yield* fromAnywhere(this.#seeds); // only a call can find out now that one is back
  }

  /** Says whether a node is up, and has it probed if it is not. */
  #usable(node: Node, longestGapMs = Infinity): boolean {
    const down = this.#down.get(node);
    const due = down && performance.now() >= Math.min(down.nextProbe, down.lastProbe + longestGapMs);
    if (due && this.#cluster && this.#probes < maxProbes) {
      down.lastProbe = performance.now();
      down.nextProbe = down.lastProbe + down.gapMs * (1 + Math.random() / 2);
      down.gapMs = Math.min(2 * down.gapMs, longestProbeGapMs);
      void this.#probe(node);
    }
    return !down;
  }

  async #probe(node: Node): Promise<void> {
    this.#probes++;
    const standing = await this.#get<Standing>(node, standingPath).catch(() => {}); // it stays down
    this.#probes--;
    if (standing?.in_majority && standing.id === this.#cluster && !standing.waiting) this.answered(node);
  }

  /** Asks the nodes that could have taken over from a silent one. */
  #enquire(silent: Node): void {
    const replicas = new Set(this.#shards.flatMap(({ host, replicas }) => (host.node === silent ? replicas : [])));
    for (const other of fromAnywhere([...replicas])) {
      if (this.#asked.size === maxEnquiries) return;
      if (!other.node || this.#asked.has(other) || other.node.lookout.silent) continue;
      this.#asked.add(other);
      void this.#hearHosting(other, other.node, silent).finally(() => this.#asked.delete(other));
    }
  }

  /** A node that is wrong about what it hosts passes requests on, so its word needs no proof. */
  async #hearHosting(host: Host, node: Node, silent: Node): Promise<void> {
    const answer = await node.document<Standing>({ path: standingPath }, { ms: this.patienceMs }).catch(() => {});
    if (!answer?.body.in_majority || answer.body.id !== this.#cluster) return;
    const hosted = new URLSearchParams(answer.headers.get(hostingHeader) ?? "");
    const taken = this.#shards.filter((shard) => shard.host.node === silent && hosted.has(String(shard.id)));
    for (const shard of taken) shard.host = host;
    if (taken.length === 0) return;
    this.answered(node);
    silent.lookout.recall();
  }

  async #fetch(node: Node): Promise<void> {
    try {
      const { id } = await this.#get<Standing>(node, standingPath);
      const table = await this.#get<Table>(node, "/v1/cluster/routes");
      if (id && !node.identity.heard(id)) this.lost(node); // a proxy may have dropped the header
      else if (id && table.shards.length > 0) this.#adopt(id, table);
    } catch {
      this.lost(node); // the old table will do, and another node is asked next time
    }
  }

  async #get<T>(node: Node, path: string): Promise<T> {
    return (await node.document<T>({ path }, { ms: this.patienceMs })).body;
  }

  #adopt(cluster: string, { urls, shards }: Table): void {
    const nodes = new Map(this.#seeds.map((seed) => [seed.url, seed]));
    const nodeAt = (address = "") => {
      if (!this.#scheme.test(address)) return undefined;
      const url = address.replace(/\/+$/, "");
      const node = nodes.get(url) ?? this.#nodes.get(url) ?? this.newNode(url);
      if (!this.#nodes.has(url)) this.lost(node, 0); // from here, it may lead nowhere, or to another cluster
      nodes.set(url, node);
      return node;
    };
    const named = new Map<string, Host>();
    for (const name of new Set(shards.map(({ host }) => host))) {
      const host = this.#named.get(name) ?? new Host();
      host.node = nodeAt(urls[name]);
      named.set(name, host);
      const { node } = host;
      if (node) node.lookout.lasts = () => this.#enquire(node);
    }
    this.#cluster = cluster;
    this.#nodes = nodes;
    this.#named = named;
    this.#shards = shards.map(({ shard: id, start, host, replicas = [] }) => {
      return { id, start, host: named.get(host)!, replicas: replicas.flatMap((name) => named.get(name) ?? []) };
    });
  }
}

/** Rotates a list, so that it begins at a random place. */
function fromAnywhere<T>(list: T[]): T[] {
  const first = Math.floor(Math.random() * list.length);
  return [...list.slice(first), ...list.slice(0, first)];
}
