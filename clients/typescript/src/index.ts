/** Send messages to a Keelhaul cluster, and read and watch its actors. */

export { Actor, type SendOptions } from "./actor.js";
export type { Item, Listed, Pending, PendingMail, PendingTimer } from "./browse.js";
export type { CallOptions } from "./call.js";
export { Client, type ClientOptions } from "./client.js";
export type { Ack, ActorType, Snapshot, Turn } from "./documents.js";
export { Blocked, type FirstAnswer, KeelhaulError, NotYet, Problem, Refused, Unavailable, Unknown } from "./errors.js";
export type { Fetch } from "./exchange.js";
export type { Change, FeedOptions, FeedPage } from "./feed.js";
export type { Found, Query, Where } from "./query.js";
export type { Webhook, WebhookOptions } from "./webhook.js";
