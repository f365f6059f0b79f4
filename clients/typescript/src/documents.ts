/** What the compiler should know of an actor type: its state, and each message's body and reply. */
export interface ActorType {
  state: unknown;
  messages: Record<string, { body: unknown; reply: unknown }>;
}

/** A message is applied and saved. */
export interface Ack<Reply = unknown> {
  position: number;
  token: number;
  /** Another call has had it applied, and this is that answer again. */
  duplicate: boolean;
  reply: Reply;
  /** An erasure of the actor has since taken the reply, which is then null. */
  erased?: boolean;
}

/** An actor's state after the turn at `position`. */
export interface Snapshot<State = unknown> {
  position: number;
  state: State;
  /** How many forced recoveries and restores the actor's shard has had, if any. */
  recoveries?: number;
}

/** One entry of a history. It came from a client (`id`), an actor (`from`) or a `timer`. */
export interface Turn {
  position: number;
  token: number;
  node: string;
  time_ms: number;
  message: string;
  body: unknown;
  outcome: "applied" | "refused" | "skipped";
  reason?: string;
  id?: string;
  /** With `id`: the name of the client's API token. */
  sent_by?: string;
  from?: string;
  timer?: string;
  exchange?: string;
  /** Its body is gone. */
  erased?: boolean;
  /** It has erased itself, and all turns before it. */
  erases?: boolean;
  result?: { outcome: "replied" | "refused" | "timed_out" | "unanswered"; reply?: unknown; reason?: string; may_have_acted?: boolean };
}
