// Ties a client to the first cluster that answers it.
//
// Every later request names that cluster, so a node of another, which may have been given an old address, applies
// nothing. The tie is for good. A cluster that was restored from a backup looks like any other stranger, and it lacks
// turns that this client has reported as saved. So may one that was recovered by force, and sends are therefore tied to
// the history in which the first were answered, too.

export const clusterHeader = "Keelhaul-Cluster";
export const historyHeader = "Keelhaul-Seen-History";
/** How long only other clusters must answer before calls give up. */
const replacedAfterMs = 10_000;

export class Identity {
  /** Its id, once one has answered. */
  cluster?: string;
  history: string | null = null;
  readonly #seeds: Set<string>;
  /** The seeds that have answered for another cluster since ours last answered, and when the first did. */
  readonly #strangers = new Set<string>();
  #since = 0;

  constructor(seeds: string[]) {
    this.#seeds = new Set(seeds);
  }

  /** Notes an answer from a cluster, and says whether that is ours. */
  heard(cluster: string): boolean {
    if ((this.cluster ??= cluster) !== cluster) return false;
    this.#strangers.clear();
    return true;
  }

  /** Notes that an address has turned a request away, and says whether to give up on our cluster. */
  replaced(url: string): boolean {
    if (this.#strangers.size === 0) this.#since = performance.now();
    if (this.#seeds.has(url)) this.#strangers.add(url);
    return 2 * this.#strangers.size > this.#seeds.size && performance.now() >= this.#since + replacedAfterMs;
  }
}
