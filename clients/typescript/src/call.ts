// Checks what every call is given. The compiler cannot see into an `any`.

import type { Limit } from "./nodes.js";
import { milliseconds } from "./settings.js";

export interface CallOptions {
  /** How long to keep trying, in place of the client's time-out. */
  timeoutMs?: number;
  /** Ends the call with the signal's reason, or with `Unknown` if a message may be applied. */
  signal?: AbortSignal;
}

/** Returns the limit of a call, or a page, that begins now. */
export function limitOf({ timeoutMs, signal }: CallOptions, usualMs: number): Limit {
  return { deadline: performance.now() + milliseconds("timeoutMs", timeoutMs ?? usualMs), signal };
}

/** Turned into text, every null or object would be one and the same. */
export function needString(what: string, value: unknown): string {
  if (typeof value !== "string") throw new TypeError(`${what} is a string, not ${value === null ? null : typeof value}`);
  return value;
}

/** The one way by which an argument gets into a URL. */
export function escaped(what: string, value: unknown): string {
  return encodeURIComponent(needString(what, value));
}

export function segment(what: string, text: string): string {
  if (text === "." || text === "..") {
    throw new TypeError(`fetch takes "${text}" for a folder, however it is escaped; use another key`);
  }
  return escaped(what, text);
}

export function actorPath(type: string, key: string): string {
  return `/v1/actors/${segment("an actor's type", type)}/${segment("a key", key)}`;
}
