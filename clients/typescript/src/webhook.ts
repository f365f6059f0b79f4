// Sends bodies that have their own ids and keys.

import { Actor, sendOf, type SendOptions } from "./actor.js";
import { actorPath, limitOf, segment } from "./call.js";
import type { Ack } from "./documents.js";
import { Problem, Unavailable, Unknown } from "./errors.js";
import { moment } from "./exchange.js";
import { parse, stringify, Verbatim } from "./json.js";
import { maxBody } from "./limits.js";
import type { Candidates, Lines } from "./lines.js";
import type { Limit, Nodes } from "./nodes.js";

export interface WebhookOptions extends SendOptions {
  /** The actor's, if the message does not take it from its body. */
  key?: string;
}

interface Pointers {
  id_from: string;
  key_from: string;
}

/** Begins the id that `Unknown` names if the pointers were not known. It counts only if the message takes none from its body. */
const standIn = "keelhaul-stand-in-";

/** Whether a caller leaves the id to the body. */
const isOpen = (id?: string) => id === undefined || (typeof id === "string" && id.startsWith(standIn));

/** One call of `Webhook.send`. */
interface Call {
  body: Blob | string;
  key?: string;
  id?: string;
  limit: Limit;
  /** Those by which it was addressed. */
  pointers?: Pointers;
}

/** A kind of message that is registered with IDFrom or KeyFrom, from `Client.webhook`. Make one, and keep it. */
export class Webhook {
  readonly #path: string;
  #pointers?: Pointers;
  #used = false;

  constructor(
    private readonly nodes: Nodes,
    private readonly lines: Lines,
    private readonly timeoutMs: number,
    readonly type: string,
    readonly message: string,
  ) {
    this.#path = `/v1/webhooks/${segment("an actor's type", type)}/${segment("a message's name", message)}`;
  }

  /**
   * Does as `Actor.send`, with the key and the id that the body has. Give one only if the message does not declare it.
   * Bytes are sent as the JSON that they are, with every digit. They may be gzipped, or have a byte-order mark.
   */
  async send(body: unknown, { key, id, ...options }: WebhookOptions = {}): Promise<Ack> {
    const limit = limitOf(options, this.timeoutMs);
    const given = body instanceof Uint8Array || body instanceof ArrayBuffer ? new Blob([new Uint8Array(body)]) : stringify(body);
    const call: Call = { body: given, key, id, limit };
    const isLatest = this.lines.begin(this.type);
    for (let mayRepeat = true; ; mayRepeat = false) {
      try {
        return await this.#arrive(call);
      } catch (error) {
        const cause = error instanceof Unknown ? error.cause : error;
        const used = call.pointers;
        if (!used || !(cause instanceof Problem) || cause.code !== "invalid") throw error;
        if (this.#pointers === used) this.#pointers = undefined; // a release may have moved them
        if (error instanceof Unknown) throw error;
        const now = (this.#pointers ??= await this.#lookUp(limit));
        const moved = now.id_from !== used.id_from || now.key_from !== used.key_from;
        if (moved && mayRepeat && isLatest()) continue;
        const differs = /takes its (id|key) from .* but it was sent with/s.exec(cause.detail);
        if (!moved && !(differs && (differs[1] === "id" ? id : key) === undefined)) throw error;
        throw new Unavailable("a deploy has moved the message's id or key; send it again", { cause });
      }
    }
  }

  #address({ id_from, key_from }: Pointers, tree: unknown, key?: string, id?: string): [key: string, id: string | undefined] {
    if (key === undefined && !key_from) {
      throw new Problem(400, "invalid", `"${this.message}" does not take its actor's key from its body: give one`);
    }
    return [key === undefined ? textAt(tree, key_from, "key") : key, id_from && isOpen(id) ? textAt(tree, id_from, "id") : id];
  }

  /** Returns the actors and the ids that a call may have: its own once the pointers are known, and until then any. */
  #candidates(tree: unknown, key?: string, id?: string): Candidates {
    const any = () => texts(tree);
    let keys: string[] = [];
    let ids: (string | undefined)[] = [];
    try {
      const address = this.#pointers && this.#address(this.#pointers, tree, key, id);
      keys = address ? [address[0]] : key === undefined ? any() : [key];
      ids = address ? [address[1]] : [...(isOpen(id) ? any() : []), id];
    } catch {
      // It has no address.
    }
    const fit = keys.filter((text) => typeof text === "string" && !/^\.\.?$|\p{Surrogate}/u.test(text));
    return { actors: new Set(fit.map((some) => actorPath(this.type, some))), ids: new Set(ids.filter((some) => !!some) as string[]) };
  }

  /** Sends once the body has been read, and the pointers are known. Until then any of its texts may be its key or its id. */
  async #arrive(call: Call): Promise<Ack> {
    const { body, key, id, limit } = call;
    // The first call asks before its turn, or a webhook for each event would take one round trip after another.
    // Those behind it share its answer.
    const early = this.#used ? undefined : this.#lookUp(limit);
    early?.catch(() => {}); // the call may fail before it needs the answer
    this.#used = true;
    const [came, own] = [moment(), id ?? standIn + crypto.randomUUID()];
    let tree: unknown = typeof body === "string" ? parse(body) : undefined;
    let found: { by?: Pointers; candidates: Candidates } | undefined;
    const candidates = () => {
      if (tree === undefined) return undefined;
      if (!found || found.by !== this.#pointers) found = { by: this.#pointers, candidates: this.#candidates(tree, key, id) };
      return found.candidates;
    };
    const repeated = () => {
      const { actors, ids } = candidates()!;
      return [...actors].map((actor) => this.lines.unsettled(actor, [...ids])).find(Boolean);
    };
    const name = JSON.stringify([this.message, key, isOpen(id) ? null : id].map(String));
    const reading =
      typeof body === "string"
        ? Promise.resolve(body)
        : read(body).then(([text, parsed]) => {
            tree = parsed;
            return text;
          });
    reading.catch(() => {});
    let unknown: Promise<string | undefined> | undefined;
    const doubted = (alike: () => boolean) => {
      const judge = () => repeated() ?? (alike() ? own : undefined);
      const verdict = tree === undefined ? reading.then(judge) : judge();
      unknown = Promise.resolve(verdict).catch(() => undefined);
      return verdict !== undefined;
    };
    const keep = async (limit: Limit) => {
      const told = await unknown;
      if (!told) return;
      try {
        this.#pointers ??= await this.#lookUp(limit);
      } catch (error) {
        if (error instanceof Problem && error.code !== "unauthenticated") return;
        throw error;
      }
      try {
        const [actor, named = own] = this.#address(this.#pointers, tree, key, own);
        if (named === own && told !== own) return; // its caller could not repeat it
        const request = sendOf(this.type, actor, this.message, new Verbatim(await reading), named);
        this.lines.keep(actorPath(this.type, actor), { ...request, repeats: came });
      } catch {
        // It could never have been sent.
      }
    };
    const send = async (pointers: Pointers, text: string) => {
      const [to, named] = this.#address(pointers, tree, key, id);
      const actor = new Actor(this.nodes, this.lines, limit.deadline - performance.now(), this.type, to, true);
      return actor.send(this.message, new Verbatim(text), { id: named, signal: limit.signal });
    };
    try {
      return await this.lines.arrive(this.type, { name, candidates, doubted, keep }, limit, async () => {
        const text = await reading;
        call.pointers = this.#pointers ??= await (early ?? this.#lookUp(limit));
        return { sent: send(call.pointers, text) };
      });
    } catch (error) {
      const told = await unknown;
      throw told ? new Unknown(told, error) : error;
    }
  }

  #lookUp(limit: Limit): Promise<Pointers> {
    return this.nodes.document({ path: this.#path, members: ["id_from", "key_from"], slice: 0 }, limit);
  }
}

function texts(tree: unknown): string[] {
  const parts = new Set([tree]);
  for (const part of parts) {
    if (typeof part === "object" && part) Object.values(part).forEach((value) => parts.add(value));
  }
  return [...parts].filter((part) => typeof part !== "object").map(String);
}

/** Checks a body, since one that is not JSON would spoil a whole batch. */
async function read(body: Blob): Promise<[text: string, tree: unknown]> {
  try {
    // The decoder drops a byte-order mark.
    const text = new TextDecoder("utf-8", { fatal: true }).decode(await unpack(body));
    return [text, parse(text)];
  } catch (error) {
    throw error instanceof Problem ? error : new Problem(400, "invalid", `the body is not JSON: ${error}`);
  }
}

async function unpack(body: Blob): Promise<ArrayBuffer> {
  const [first, second] = new Uint8Array(await body.slice(0, 2).arrayBuffer());
  const gzipped = first === 0x1f && second === 0x8b;
  if (!gzipped && body.size <= maxBody) return body.arrayBuffer(); // streams take some 20 KB for each call of a backlog
  const stream = gzipped ? body.stream().pipeThrough(new DecompressionStream("gzip")) : body.stream();
  let size = 0;
  const bounded = new TransformStream<Uint8Array, Uint8Array>({
    transform(chunk, output) {
      if ((size += chunk.length) > maxBody) throw new Problem(413, "too_large", `the body has more than ${maxBody} bytes`);
      output.enqueue(chunk);
    },
  });
  return new Response(stream.pipeThrough(bounded)).arrayBuffer();
}

function textAt(tree: unknown, pointer: string, what: string): string {
  for (const token of pointer.split("/").slice(1)) {
    const name = token.replaceAll("~1", "/").replaceAll("~0", "~");
    const has = typeof tree === "object" && tree !== null && Object.prototype.propertyIsEnumerable.call(tree, name);
    tree = has ? (tree as Record<string, unknown>)[name] : undefined;
  }
  if ((typeof tree === "string" && tree) || typeof tree === "bigint" || Number.isSafeInteger(tree)) return String(tree);
  const detail = `the message takes its ${what} from ${pointer} in its body, which needs one string or integer there`;
  throw new Problem(400, "invalid", detail);
}
