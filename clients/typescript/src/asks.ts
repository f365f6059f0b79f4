// Paces the spare questions of a crowd of watches about where they start.
//
// Each watch asks one node at once, since a late start skips turns. As a rule that will do, so its questions to others are
// spare. All at once, thousands of those would use up every node's connections, and keep this process so busy that
// answers came later, or counted as silence. In turn they share a few connections, and most are never asked.

const maxUnderWay = 64;
const slotMs = 250; // after which a question no longer counts, so that those about a stuck shard hold others up little
const longestWaitMs = 15_000; // a late start skips turns

/** The spare questions to one node. */
export class SpareAsks {
  readonly #waiting = new Set<() => void>();
  #underWay = 0;

  /**
   * Asks in its turn, unless the signal says that another node has answered. In a crowd it has a second turn, since
   * this process may have been too busy to hear the answer to the first.
   */
  async run<T>(ask: () => Promise<T>, signal: AbortSignal): Promise<T> {
    const [deadline, crowded] = [performance.now() + longestWaitMs, this.#underWay >= maxUnderWay];
    try {
      return await this.#inTurn(ask, deadline, signal);
    } catch (error) {
      if (!crowded || signal.aborted || performance.now() > deadline) throw error;
      return this.#inTurn(ask, deadline, signal);
    }
  }

  async #inTurn<T>(ask: () => Promise<T>, deadline: number, signal: AbortSignal): Promise<T> {
    if (this.#underWay < maxUnderWay) this.#underWay++;
    else await this.#waitForSlot(signal);
    let holdsSlot = true;
    const leave = () => {
      if (holdsSlot) this.#passOn();
      holdsSlot = false;
    };
    const timer = setTimeout(leave, slotMs);
    try {
      signal.throwIfAborted();
      if (performance.now() > deadline) throw new Error("too many watches began at once");
      return await ask();
    } finally {
      clearTimeout(timer);
      leave();
    }
  }

  /** Rejects at the signal, and then holds no slot. */
  #waitForSlot(signal: AbortSignal): Promise<void> {
    return new Promise((start, reject) => {
      this.#waiting.add(start);
      signal.addEventListener("abort", () => this.#waiting.delete(start) && reject(signal.reason));
    });
  }

  #passOn(): void {
    const [start] = this.#waiting;
    if (start && this.#waiting.delete(start)) start();
    else this.#underWay--;
  }
}
