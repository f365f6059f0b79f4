// Follows the turns of whole types.

import type { CallOptions } from "./call.js";
import type { Turn } from "./documents.js";
import type { Limit, Nodes } from "./nodes.js";

const longestWaitMs = 4000; // for which a node may hold a request back. One that has died is noticed only after that.
const workMs = 2000; // that a page gets beyond an attempt's usual time
const startMs = 8000; // in place of that for a start "now", which has one attempt, and should outlast a failover
const late = 'no node said where the feed is as its reader began, and to begin later could skip turns; use start: "copy"';

export interface FeedOptions extends CallOptions {
  /** That of the last page that was dealt with. */
  cursor?: string;
  /** Where to begin without a cursor: at the oldest turn that is kept, the next to come, or every actor's state. */
  start?: "oldest" | "now" | "copy";
  /** Divides the actors among readers: "2/8" is the second of eight. */
  part?: string;
  /** Adds its actor's latest state to each turn. */
  states?: boolean;
  /** The most records in a page: 10,000 by default. */
  limit?: number;
  /** Ends with the first page that is `caught_up`, in place of waiting for more. */
  untilCaughtUp?: boolean;
}

/** A record in a feed: an actor's `turn`, or in a copy only its `state`. */
export interface Change<State = unknown> {
  type: string;
  key: string;
  turn?: Turn;
  /** In a copy, and if states were asked for. It is as of the turn at `state_position`, which may be later than `turn`. */
  state?: State;
  state_position?: number;
  /** The version whose form `state` has, if a `Migrate` has raised that above 1. */
  state_version?: number;
  /** The actor stores no state. */
  ended?: boolean;
}

/** Some changes, and the cursor that comes after them. */
export interface FeedPage<State = unknown> {
  changes: Change<State>[];
  cursor: string;
  /** Every turn that was acknowledged before this page was asked for has now been yielded. */
  caught_up: boolean;
}

interface Answer<State> {
  actors?: Change<State>[];
  turns: (Change<State> & Turn)[];
  cursor: string;
  caught_up: boolean;
}

export async function* pages<State>(
  nodes: Nodes,
  types: readonly string[],
  { cursor, start, part, states, limit = 10_000, untilCaughtUp }: FeedOptions,
  pageLimit: () => Limit,
): AsyncGenerator<FeedPage<State>, void> {
  // Any node will do. To keep to one spares the others from watching every shard.
  const slice = Math.floor(Math.random() * 2 ** 14);
  const headers = { "Content-Type": "application/json" };
  // The first page does not wait, so that a new reader soon has a cursor to save.
  for (let waitMs = 0; ; waitMs = untilCaughtUp ? 0 : longestWaitMs) {
    const body = JSON.stringify({ types, cursor, start, part, states, limit, wait_ms: waitMs });
    const request = { path: "/v1/feed", body, headers, members: ["turns", "cursor"], slice };
    const { deadline, signal } = pageLimit();
    const answer = await (start === "now" && !cursor
      ? nodes.pollAtOnce<Answer<State>>(request, startMs, { deadline, signal }, late)
      : nodes.poll<Answer<State>>(request, waitMs + workMs, { deadline: deadline + waitMs, signal }));
    const changes = answer.actors ?? [];
    for (const { type, key, state, state_position, state_version, ended, ...turn } of answer.turns) {
      const change: Change<State> = state_position ? { type, key, turn, state, state_position, ended } : { type, key, turn };
      if (state_version) change.state_version = state_version;
      changes.push(change);
    }
    cursor = answer.cursor;
    yield { changes, cursor, caught_up: answer.caught_up };
    if (answer.caught_up && untilCaughtUp) return;
  }
}
