// Actors in TypeScript. A node runs the program in workers, and does all the storing, replicating and retrying.

export { actor, type Actor, type MessageOptions } from "./actor.js";
export type { Collection } from "./collection.js";
export { DeclarationError, Misfit, NotSent, NotYet, Refusal, Refuse, TimedOut, Unanswered } from "./errors.js";
export { dropped } from "./forms.js";
export { message, question, service } from "./messages.js";
export type { Answer, Attempt, Message, Sequel, Service, Then } from "./messages.js";
export { serve } from "./serve.js";
export type { CallOptions, Turn } from "./turn.js";
export { type Conditions, type Parked, TurnFailed, type TurnRecord, World } from "./world.js";
