// Remembers as of which forced recovery or restore the latest reads gave their positions.

const maxPositions = 1 << 14;

/** Any other position counts as from before the first, and a node refuses to watch from it if there has been one. */
export class Positions {
  readonly #recoveries = new Map<string, number>(); // the oldest first

  note(actor: string, position: number, recoveries = 0): void {
    if (!recoveries) return;
    const key = `${actor} ${position}`;
    this.#recoveries.delete(key);
    this.#recoveries.set(key, recoveries);
    if (this.#recoveries.size > maxPositions) this.#recoveries.delete(this.#recoveries.keys().next().value!);
  }

  recoveries(actor: string, position: number): number {
    return this.#recoveries.get(`${actor} ${position}`) ?? 0;
  }
}
