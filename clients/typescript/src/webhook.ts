// Sends bodies that have their own ids and keys.

import { Actor, type SendOptions } from "./actor.js";
import { actorPath, limitOf, segment } from "./call.js";
import type { Ack } from "./documents.js";
import { Problem, Unknown } from "./errors.js";
import { parse, stringify, Verbatim } from "./json.js";
import { maxBody } from "./limits.js";
import type { Lines } from "./lines.js";
import type { Limit, Nodes } from "./nodes.js";

export interface WebhookOptions extends SendOptions {
  /** The actor's, if the message does not take it from its body. */
  key?: string;
}

interface Pointers {
  id_from: string;
  key_from: string;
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
    // The first call asks before its turn, or a webhook for each event would take one round trip after another.
    const early = this.#used ? undefined : this.#lookUp(limit);
    early?.catch(() => {}); // the call may fail before it needs the answer
    this.#used = true;
    let addressed = false;
    try {
      return await this.lines.arrive(this.type, limit, async () => {
        const [text, tree] = await read(given);
        const pointers = (this.#pointers ??= await (early ?? this.#lookUp(limit)));
        addressed = true;
        if (key === undefined && !pointers.key_from) {
          throw new Problem(400, "invalid", `"${this.message}" does not take its actor's key from its body: give one`);
        }
        if (key === undefined) key = textAt(tree, pointers.key_from, "key");
        if (id === undefined && pointers.id_from) id = textAt(tree, pointers.id_from, "id");
        const actor = new Actor(this.nodes, this.lines, limit.deadline - performance.now(), this.type, key, true);
        return { sent: actor.send(this.message, new Verbatim(text), { id, signal: limit.signal }) };
      });
    } catch (error) {
      const repeated = addressed ? undefined : await this.#repeated(given, key, id);
      const cause = error instanceof Unknown ? error.cause : error;
      if (cause instanceof Problem && cause.code === "invalid") this.#pointers = undefined; // a release may have moved them
      throw repeated ? new Unknown(repeated, error) : error;
    }
  }

  /** Returns an unsettled id that a call may have repeated. Without pointers, any text of its body may be its key or its id. */
  async #repeated(body: Blob | string, key?: string, id?: string): Promise<string | undefined> {
    const all = texts((await read(body))[1]);
    const keys = key === undefined ? all.filter((text) => !/^\.\.?$|\p{Surrogate}/u.test(text)) : [key];
    return keys.map((some) => this.lines.unsettled(actorPath(this.type, some), id === undefined ? all : [id])).find(Boolean);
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
async function read(body: Blob | string): Promise<[text: string, tree: unknown]> {
  try {
    // The decoder drops a byte-order mark.
    const text = typeof body === "string" ? body : new TextDecoder("utf-8", { fatal: true }).decode(await unpack(body));
    return [text, parse(text)];
  } catch (error) {
    throw error instanceof Problem ? error : new Problem(400, "invalid", `the body is not JSON: ${error}`);
  }
}

async function unpack(body: Blob): Promise<ArrayBuffer> {
  const [first, second] = new Uint8Array(await body.slice(0, 2).arrayBuffer());
  const stream = first === 0x1f && second === 0x8b ? body.stream().pipeThrough(new DecompressionStream("gzip")) : body.stream();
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
