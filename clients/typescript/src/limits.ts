// Refuses a message that is over a limit, as a node would.
//
// A node's own refusal may not get through: it hangs up on a long upload, and a long header gets no answer that is
// surely a node's. The message would then be in doubt for good, and hold up its actor's later ones.

import { Problem } from "./errors.js";

const [maxId, maxKey, maxName] = [128, 256, 256]; // bytes
export const maxBody = 1 << 20;
const maxPath = 7 << 10; // a header may repeat it

export function checkSizes(type: string, key: string, message: string, id: string, body: string): void {
  for (const [what, text, least, most] of [
    ["an id", id, 1, maxId],
    ["a key", key, 1, maxKey],
    ["a type's name", type, 0, maxName],
    ["a message's name", message, 0, maxName],
  ] as const) {
    if (text.length < least || exceeds(text, most)) {
      throw new Problem(400, "invalid", `${what} is 1 to ${most} bytes of UTF-8, and this has ${bytes(text)}`);
    }
  }
  if (exceeds(body, maxBody)) {
    throw new Problem(413, "too_large", `the body has ${bytes(body)} bytes, and the most is ${maxBody}`);
  }
}

/** A unit of UTF-16 takes three bytes at most, so a short text need not be encoded. */
const exceeds = (text: string, most: number) => 3 * text.length > most && bytes(text) > most;
const bytes = (text: string) => new TextEncoder().encode(text).length;

export function checkPath(path: string): void {
  if (path.length > maxPath) {
    throw new Problem(400, "invalid", `the call's arguments take ${path.length} bytes in a URL, and the most is ${maxPath}`);
  }
}
