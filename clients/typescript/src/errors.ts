import { parse } from "./json.js";

/** The base of this package's errors. After any but {@link Unknown}, a send has not changed the state, and never will. */
export class KeelhaulError extends Error {
  override name = "KeelhaulError";
}

/** What an id was first answered: a `reply`, or if the handler `refused`, a `reason`. */
export interface FirstAnswer {
  position: number;
  token: number;
  refused?: boolean;
  reason?: string;
  reply?: unknown;
  /** There was a reply or a reason, which has been erased since. */
  erased?: boolean;
}

/** A node's answer. Branch on `code`; `detail` is for people. */
export class Problem extends KeelhaulError {
  override name = "Problem";
  /** The cluster has barred all of the message's earlier attempts. */
  settled = false;
  /**
   * The code "id_unverified" says that the id has had its turn, and that after a change of the message's type nothing
   * shows whether with this message. This is then the answer that it had.
   */
  first?: FirstAnswer;

  constructor(
    readonly status: number,
    readonly code: string,
    readonly detail: string,
    /** That of the turn that refused or, with the code "expired", of the oldest turn still kept. */
    readonly position?: number,
  ) {
    super(`${code}: ${detail}`);
  }
}

/** The handler said no. The same id gets the same answer. */
export class Refused extends Problem {
  override name = "Refused";
}

/** The handler said that the message is too early. Its id is still free: send it again later. */
export class NotYet extends Problem {
  override name = "NotYet";
}

/** No node gave an answer in time. `cause` is the last thing that went wrong. */
export class Unavailable extends KeelhaulError {
  override name = "Unavailable";
}

/** The message may be applied, now or later. Send it again with this `id` to find out, unless that has expired. */
export class Unknown extends KeelhaulError {
  override name = "Unknown";

  constructor(
    readonly id: string,
    cause: unknown,
  ) {
    const expired = cause instanceof Problem && cause.code === "expired";
    const advice = expired ? ", and its id has expired; do not send it again" : "; send it again with that id";
    super(`the message "${id}" may or may not be applied${advice}`, { cause });
  }
}

/**
 * The message was not sent, since an earlier one to its actor is in doubt and is now rejected. `id` and `rejection` are
 * those of the earlier one. Mend the cause and send again, or call `Actor.forget`.
 */
export class Blocked extends KeelhaulError {
  override name = "Blocked";

  constructor(
    readonly id: string,
    readonly rejection: Problem,
  ) {
    super(
      `the actor's earlier message "${id}" may yet be applied, and is now rejected (${rejection.message}); ` +
        "mend that and send again, or call forget to go on without its order",
    );
  }
}

/** The status with which a node gives each code. */
const statuses: Record<string, number> = {
  invalid: 400,
  unauthenticated: 401,
  forbidden: 403,
  not_found: 404,
  unknown_type: 404,
  unknown_message: 404,
  method_not_allowed: 405,
  id_reused: 409,
  id_unverified: 409,
  not_yet: 409,
  expired: 410,
  too_large: 413,
  wrong_cluster: 421,
  refused: 422,
  predecessor_missing: 425,
  overloaded: 429,
  handler_failed: 500,
  unavailable: 503,
  minority: 503,
};

/** Reads an error, if a node could have given it. A proxy's may have the same form, and one of our codes. */
export function verdictOf(status: number, text: string): Problem | undefined {
  const problem = problemOf(text);
  return problem?.status === status && statuses[problem.code] === status ? problem : undefined;
}

/** Reads an error's body, if it has the form of a node's. */
export function problemOf(text: string): Problem | undefined {
  try {
    const { status, code, detail, position, settled, first } = parse(text) as Problem;
    if (typeof status !== "number" || typeof code !== "string") return undefined;
    const kind = code === "refused" ? Refused : code === "not_yet" ? NotYet : Problem;
    const problem = new kind(status, code, detail, position);
    problem.settled = settled === true;
    if (first) problem.first = first;
    return problem;
  } catch {
    return undefined;
  }
}

export function retryable(problem: Problem): boolean {
  return ["overloaded", "handler_failed", "unavailable", "minority"].includes(problem.code);
}
