// What handlers throw, and what sequels are given.

/** A handler's or a provider's final "no". The message is consumed, and the turn changes nothing. */
export class Refuse extends Error {
  override name = "Refuse";
}

/** A handler's word that its message has come too early. It takes no turn, and may come again. */
export class NotYet extends Error {
  override name = "NotYet";
}

/** A provider's word that the service has not acted on this attempt, and never will. A time-out does not show that. */
export class NotSent extends Error {
  override name = "NotSent";
}

/** A schema or a handler that cannot be served. It stops the program as it starts. */
export class DeclarationError extends Error {
  override name = "DeclarationError";
}

/** The final "no" of an actor that was asked, or of a service that was called. */
export class Refusal extends Error {
  override name = "Refusal";
}

/** No answer to a question came in time. The question may still be applied. */
export class TimedOut extends Error {
  override name = "TimedOut";
}

/** A call has ended without its service's answer. */
export class Unanswered extends Error {
  override name = "Unanswered";

  constructor(
    readonly why: "deadline" | "cancelled" | "gave_up" | "skipped" | "name_used",
    readonly mayHaveActed: boolean,
    readonly lastError = "",
  ) {
    super(why + (mayHaveActed ? ", and the service may have acted" : ""));
  }
}

/** A value that its schema does not take, or that would not be read back as it is. */
export class Misfit extends Error {
  override name = "Misfit";
}
