// Bounds the calls under way to one host, by how long the cluster says that they wait in its queues.
//
// These are the rules of the Go client's windows. What the cluster cannot take soon waits here,
// where it costs the cluster nothing and is not refused.
//
// The cluster cannot see a queue on the way to it. That shows only when attempts are cut off. Then, as in TCP, the
// window halves, and for a while grows by one in a round trip, where it would double.

/** The wait in a node's queue at which it is never idle, and far from refusing. */
const targetMs = 100;
const first = 32;
const least = 4;
const stuckAfterMs = 2 * targetMs;
const carefulMs = 30_000; // after a cut-off
const latelyMs = 1000;
const earlyRetries = 2; // of each call, which go ahead of those that wait
const longestTimerMs = 2 ** 31 - 1;

/**
 * Lets requests go in the order in which they came, but for a call's first retries.
 *
 * Those try other nodes. If the host's own address fails every request, they would otherwise wait for all
 * first attempts to fail, a window at a time. Later ones do wait, or stuck actors would keep the window full.
 */
export class Window {
  #size = first;
  #underWay = 0;
  #carefulUntil = 0;
  #answered = -Infinity;
  readonly #early = new Set<(underWay: number) => void>();
  readonly #waiting = new Set<(underWay: number) => void>();
  #stuck?: ReturnType<typeof setTimeout>;
  /** The latest first attempt, while it waits. */
  #newest?: (underWay: number) => void;
  #newestIsNext = false;

  /** Waits for room, and returns how many are then under way, or nothing at the deadline or the signal. */
  enter(deadline: number, failures: number, signal?: AbortSignal): Promise<number | undefined> {
    if (this.#underWay + 1 <= this.#size) return Promise.resolve(++this.#underWay); // so none waits
    const queue = failures > 0 && failures <= earlyRetries ? this.#early : this.#waiting;
    return new Promise((resolve) => {
      const end = (underWay?: number) => {
        queue.delete(end);
        if (this.#newest === end) this.#newest = undefined;
        clearTimeout(timer);
        signal?.removeEventListener("abort", giveUp);
        resolve(underWay);
      };
      const giveUp = () => end();
      const left = deadline - performance.now();
      const timer = left < longestTimerMs ? setTimeout(giveUp, left) : undefined;
      signal?.addEventListener("abort", giveUp);
      queue.add(end);
      if (failures === 0) this.#newest = end;
      if (this.#early.size + this.#waiting.size === 1) this.#resetStuck();
    });
  }

  /**
   * Ends a request, given what `enter` returned and its wait in the queues, if it has told of that.
   * The new size is reckoned from what was under way then, so one round trip's answers do not compound.
   */
  leave(underWay: number, waitedMs?: number): void {
    this.#underWay--;
    if (waitedMs !== undefined) {
      if (waitedMs !== Infinity) this.#answered = performance.now();
      const ratio = targetMs / Math.min(Math.max(waitedMs, targetMs / 2), 2 * targetMs);
      const most = performance.now() < this.#carefulUntil ? this.#size + 1 / this.#size : Infinity;
      const fits = Math.max(Math.min(Math.floor(underWay * ratio), most), least);
      this.#size = waitedMs > targetMs ? Math.min(this.#size, fits) : Math.max(this.#size, fits);
    }
    this.#admit(Math.floor(this.#size) - this.#underWay);
    if (waitedMs !== undefined || this.#early.size + this.#waiting.size === 0) this.#resetStuck();
  }

  /** Ends a request that has had no answer in its time. If no other has had one lately, the link is cut, and not narrow. */
  cutOff(underWay: number): void {
    if (performance.now() > this.#answered + latelyMs) return this.leave(underWay);
    this.#carefulUntil = performance.now() + carefulMs;
    this.leave(underWay, Infinity);
  }

  /** Lets so many go. */
  #admit(room: number): void {
    for (const queue of [this.#early, this.#waiting]) {
      for (const go of queue) {
        if (room-- <= 0) break;
        go(++this.#underWay);
      }
    }
  }

  /**
   * The window may be full of requests that hang, and so may the queue. So while none gets through, one more goes
   * now and then, by turns the next and the newest. Its answer, if prompt, widens the window.
   */
  #resetStuck(): void {
    clearTimeout(this.#stuck);
    if (this.#early.size + this.#waiting.size === 0) return;
    this.#stuck = setTimeout(() => {
      if (this.#newestIsNext && this.#newest) this.#newest(++this.#underWay);
      else this.#admit(1);
      this.#newestIsNext = !this.#newestIsNext;
      this.#resetStuck();
    }, stuckAfterMs);
  }
}
