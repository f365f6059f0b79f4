/**
 * The time that it takes to reach the nearest node. All nodes share it: with a distance of its own, one that is slow to
 * reach would keep its calls from the others.
 */
export class Distance {
  ms = 0;
  /** When a node last answered, and how long that took. */
  #latest = { at: -Infinity, tookMs: 0 };

  answered(began: number): void {
    const at = performance.now();
    this.#latest = { at, tookMs: at - began };
    this.ms = Math.min(this.ms, at - began);
  }

  /** Takes in the late answer of a silent node. Any that has answered meanwhile may show that the cluster is nearer. */
  measured(began: number): void {
    const { at, tookMs } = this.#latest;
    this.ms = Math.min(performance.now() - began, at >= began ? tookMs : Infinity);
  }
}
