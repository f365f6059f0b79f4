// Paces the questions of a crowd of watches about where they start.
//
// All at once, thousands would use up every node's connections, and keep this process so busy that answers came later, or
// counted as silence. In turn they share a few connections. A watch that has waited has the node look back, which one of
// an earlier release cannot. So the first questions of all but a large crowd do not wait.

const maxUnderWay = 64;
const maxAhead = 256; // first questions that do not wait
const slotMs = 250; // after which a question no longer counts, so that those about a stuck shard hold others up little
const slotSteps = 10; // a slot runs out in steps, so a spell in which this process could hear no answer uses up only one
const longestWaitMs = 15_000; // for a question that cannot look back, since its late start skips turns

/** The questions to one node. */
export class Asks {
  readonly #waiting = new Set<() => void>();
  #underWay = 0;
  #ahead = 0;
  /** When a question that had waited for its turn was last answered, by `performance.now()`. */
  movedAt = -Infinity;

  get full(): boolean {
    return this.#underWay >= maxUnderWay;
  }

  /** Asks at once, or in a large crowd in its turn. */
  async runAhead<T>(ask: () => Promise<T>, signal: AbortSignal): Promise<T> {
    if (this.#ahead >= maxAhead) return this.run(ask, signal, true);
    this.#ahead++;
    try {
      return await ask();
    } finally {
      this.#ahead--;
    }
  }

  /**
   * Asks in its turn, unless the signal says that another node has answered. In a crowd it has a second turn, since
   * this process may have been too busy to hear the answer to the first.
   */
  async run<T>(ask: () => Promise<T>, signal: AbortSignal, looksBack: boolean): Promise<T> {
    const [deadline, crowded] = [looksBack ? Infinity : performance.now() + longestWaitMs, this.full];
    try {
      return await this.#inTurn(ask, deadline, signal);
    } catch (error) {
      if (!crowded || signal.aborted || performance.now() > deadline) throw error;
      return this.#inTurn(ask, deadline, signal);
    }
  }

  async #inTurn<T>(ask: () => Promise<T>, deadline: number, signal: AbortSignal): Promise<T> {
    const waits = this.full;
    if (waits) await this.#waitForSlot(signal);
    else this.#underWay++;
    let holdsSlot = true;
    let timer: ReturnType<typeof setTimeout> | undefined;
    const leave = () => {
      if (holdsSlot) this.#passOn();
      holdsSlot = false;
    };
    let steps = slotSteps;
    const step = () => {
      if (steps-- > 0) timer = setTimeout(step, slotMs / slotSteps);
      else leave();
    };
    step();
    try {
      signal.throwIfAborted();
      if (performance.now() > deadline) throw new Error("too many watches began at once");
      const answer = await ask();
      if (waits) this.movedAt = performance.now();
      return answer;
    } finally {
      clearTimeout(timer);
      leave();
    }
  }

  /** Rejects at the signal, and then holds no slot. */
  #waitForSlot(signal: AbortSignal): Promise<void> {
    return new Promise((resolve, reject) => {
      const abort = () => this.#waiting.delete(start) && reject(signal.reason);
      const start = () => {
        signal.removeEventListener("abort", abort);
        resolve();
      };
      this.#waiting.add(start);
      signal.addEventListener("abort", abort);
    });
  }

  #passOn(): void {
    const [start] = this.#waiting;
    if (start && this.#waiting.delete(start)) start();
    else this.#underWay--;
  }
}
