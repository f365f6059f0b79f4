// Notices that a node has stopped answering, long before its requests time out.
//
// A cluster replaces a silent host in about a quarter of a second. To time out sooner would be a guess, and a costly one
// at a node that is only busy. So the silence is only a reason to ask others whether they have taken over.

/** After which a near and idle host may have been replaced. */
const askAfterMs = 250;
const leastGapMs = 50;

/** The requests that wait for one node. There is a timer only while some do. */
export class Lookout {
  /** Is called now and then, for as long as the node is silent. */
  lasts?: () => void;
  /** What ends each, with when it left. */
  readonly #waiting = new Map<() => void, number>();
  #since = 0;
  /** The latest answer's, so that a far or busy node is given longer. */
  #tookMs = 0;
  #timer?: ReturnType<typeof setTimeout>;

  get silent(): boolean {
    return this.#waiting.size > 0 && this.#leftMs() <= 0;
  }

  join(end: () => void): void {
    if (!this.lasts) return; // nobody is known who could take over
    if (this.#waiting.set(end, performance.now()).size > 1) return;
    this.#since = performance.now();
    this.#lookLater();
  }

  leave(end: () => void, answered: boolean): void {
    const left = this.#waiting.get(end);
    if (left === undefined) return;
    if (answered) [this.#since, this.#tookMs] = [performance.now(), performance.now() - left];
    this.#waiting.delete(end);
    if (this.#waiting.size === 0) clearTimeout(this.#timer);
  }

  /** Ends the requests as their time-outs would, unless the node has answered meanwhile. */
  recall(): void {
    if (this.silent) for (const end of [...this.#waiting.keys()]) end();
  }

  #leftMs(): number {
    return this.#since + askAfterMs + 2 * this.#tookMs - performance.now();
  }

  #lookLater(): void {
    const leftMs = this.#leftMs();
    const look = () => {
      if (this.#waiting.size > 0) this.#lookLater();
      if (this.silent) this.lasts?.();
    };
    this.#timer = setTimeout(look, leftMs > 0 ? leftMs : Math.max(-leftMs / 4, leastGapMs));
  }
}
