// One connection of a watch.

import type { Node, Patience, Request } from "./exchange.js";

type Event = Record<string, string | undefined>;

/** Has the token of the turn before a stream or a page, by which a node knows if that has been lost. */
export const lastTokenHeader = "Keelhaul-Last-Token";
/** Has the count of recoveries as of which a position is meant, which counts if there is no token. */
export const recoveriesHeader = "Keelhaul-Recoveries";
/** Says that a node has heeded a peek's ago_ms. */
const lookedBackHeader = "Keelhaul-Looked-Back";
/** Has the least age of the turn at a peek's position. */
const ageHeader = "Keelhaul-Age-Ms";
export const peek = "/watch?peek=true";

/** A stream that a node has begun. */
export class Stream {
  private constructor(
    /** The position of the turn to come. */
    public next: number,
    readonly lastToken: string | null,
    readonly recoveries: number,
    readonly lookedBack: boolean,
    readonly ageMs: number | undefined,
    private readonly first: Event,
    private readonly rest: AsyncGenerator<Event, void>,
  ) {}

  /** Makes one attempt, as far as the first event. Only that tells a node's stream from any other 200. */
  static async open(node: Node, request: Request, patience: Patience, from?: number): Promise<Stream> {
    const { body, headers } = await node.open(request, patience);
    const rest = events(body);
    const first = (await rest.next()).value || {};
    const begins = nextBefore(first);
    // A position may have come from a document, and so be a bigint.
    if (begins !== undefined && begins === Number(from ?? begins)) {
      const recoveries = Number(headers.get(recoveriesHeader));
      const ageMs = headers.get(ageHeader) ? Number(headers.get(ageHeader)) : undefined;
      return new Stream(begins, headers.get(lastTokenHeader), recoveries, !!headers.get(lookedBackHeader), ageMs, first, rest);
    }
    await rest.return();
    throw new Error("got 200, and not the stream that was asked for");
  }

  /** Yields events until the stream ends, breaks, or is out of step. */
  async *[Symbol.asyncIterator](): AsyncGenerator<Event, void> {
    try {
      for (let event: Event | void = this.first; event; event = (await this.rest.next()).value) {
        if ((nextBefore(event) ?? this.next) !== this.next) return;
        if (event["event"] === "turn") this.next++;
        yield event;
      }
    } finally {
      await this.close();
    }
  }

  async close(): Promise<void> {
    await this.rest.return();
  }
}

/** Which turn was next when the node sent this. A turn's id is its position; any other id is the last turn's. */
function nextBefore({ id = "", event }: Event): number | undefined {
  return /^\d+$/.test(id) ? Number(id) + (event === "turn" ? 0 : 1) : undefined;
}

/** Reads server-sent events until the stream ends or breaks. One counts only once its blank line has come. */
async function* events(stream: AsyncIterable<string>): AsyncGenerator<Event, void> {
  let rest = "";
  try {
    for await (const chunk of stream) {
      const blocks = (rest + chunk).split("\n\n");
      rest = blocks.pop()!;
      for (const block of blocks) {
        yield Object.fromEntries(block.split("\n").map((line) => line.split(/: (.*)/s)));
      }
    }
  } catch {
    return;
  }
}
