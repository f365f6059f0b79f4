// Paces the questions of a crowd of watches about where they start.
//
// Each watch asks several nodes. All at once, thousands would use up every node's connections, and keep this process so
// busy that answers came later, or counted as silence. In turn they share a few connections, and most need only one node.

const maxUnderWay = 64;
const slotMs = 250; // after which a question no longer counts, so that those about a stuck shard hold others up little
const longestWaitMs = 15_000; // a late start skips turns

/** The questions to one node. */
export class Asks {
  readonly #firsts = new Set<() => void>();
  readonly #spares = new Set<() => void>();
  #underWay = 0;

  /** Asks in its turn, unless the signal says that another node has answered. Each watch's first goes ahead of spare ones. */
  async run<T>(ask: () => Promise<T>, first: boolean, signal: AbortSignal): Promise<T> {
    const began = performance.now();
    if (this.#underWay < maxUnderWay) this.#underWay++;
    else await new Promise<void>((start) => (first ? this.#firsts : this.#spares).add(start));
    let holdsSlot = true;
    const leave = () => {
      if (holdsSlot) this.#passOn();
      holdsSlot = false;
    };
    const timer = setTimeout(leave, slotMs);
    try {
      signal.throwIfAborted();
      if (performance.now() > began + longestWaitMs) throw new Error("too many watches began at once");
      return await ask();
    } finally {
      clearTimeout(timer);
      leave();
    }
  }

  #passOn(): void {
    const waiting = this.#firsts.size > 0 ? this.#firsts : this.#spares;
    const [start] = waiting;
    if (start && waiting.delete(start)) start();
    else this.#underWay--;
  }
}
