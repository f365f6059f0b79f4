// Lists a type's actors, and what one keeps beside its state.

import { escaped } from "./call.js";
import type { Limit, Nodes } from "./nodes.js";

/** An actor's key, and the position of its latest turn. */
export interface Listed {
  key: string;
  position: number;
}

/** An entry of a collection. */
export interface Item<Value = unknown> {
  key: string;
  value: Value;
}

/** A timer, which has a `name`, or else a question or a call, which has an `exchange`. */
export interface PendingTimer {
  message: string;
  /** Of a question, its time-out. Of a call, its next attempt. */
  due_ms: number;
  name?: string;
  every_ms?: number;
  exchange?: string;
  parked?: boolean;
  /** This and the rest are of a call. */
  service?: string;
  /** Its name. */
  call?: string;
  attempts?: number;
  last_error?: string;
  held?: boolean;
}

/** Mail that is not yet known to have had its turn. An answer has an `exchange`, and no `message`. */
export interface PendingMail {
  to: string;
  number: number | bigint;
  message?: string;
  exchange?: string;
}

/** What an actor waits for. Each list stops at a hundred, and then says that there is more. */
export interface Pending {
  timers: PendingTimer[];
  outbox: PendingMail[];
  more_timers?: boolean;
  more_outbox?: boolean;
}

/** Yields the entries of one page after another. The path ends where a query's next parameter may begin. */
export async function* entries<T>(
  nodes: Nodes,
  { path, member, slice }: { path: string; member: "actors" | "items"; slice: number },
  limit: () => Limit,
  after = "",
  wanted: (entry: T) => boolean = () => true,
): AsyncGenerator<T, void> {
  do {
    const request = { path: `${path}after=${escaped("after", after)}`, members: [member], slice };
    const page = await nodes.document<Record<typeof member, T[]> & { next?: string }>(request, limit());
    yield* page[member].filter(wanted);
    after = page.next ?? "";
  } while (after);
}
