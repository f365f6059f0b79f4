// Actors in a unit test: no cluster, no disk and no waiting.

import { execFileSync, spawn } from "node:child_process";
import { closeSync, mkdtempSync, openSync, rmSync } from "node:fs";
import { createRequire } from "node:module";
import { tmpdir } from "node:os";
import { join } from "node:path";

import type { z } from "zod";

import { parse } from "../json.js";
import { type Actor, type Indexed, spell } from "./actor.js";
import { type Schema, writeDocument } from "./codec.js";
import type { Collection } from "./collection.js";
import { DeclarationError, NotYet, Refusal } from "./errors.js";
import { Literal } from "./forms.js";
import { hello } from "./manifest.js";
import type { Message } from "./messages.js";
import { Closed, Pipes } from "./pipes.js";
import { type Part, Program } from "./program.js";
import { micros } from "./turn.js";

/** Something that a node would have to retry, or reject. Its cause is the handler's error, if there was one. */
export class TurnFailed extends Error {
  override name = "TurnFailed";
}

/** One entry of an actor's history. */
export interface TurnRecord {
  time: Date;
  message: string;
  /** As JSON. */
  body: string;
  /** "type/key" if an actor sent it, or "service/name". */
  sender: string;
  timer: string;
  refused?: string;
}

/** Mail or a timer whose handler has failed. */
export interface Parked {
  to: string;
  message: string;
  failure: string;
}

export type Conditions = Partial<Record<"eq" | "gt" | "gte" | "lt" | "lte" | "prefix", Indexed[keyof Indexed]>>;

interface Result {
  value?: unknown;
  refused?: string;
  not_yet?: string;
  failed?: string;
}

/**
 * A set of actors, and a clock that stands at midnight UTC on 1 January 2000 until it is moved.
 *
 * It runs `keelhaul-node`, from the package of that name or the PATH, so values are stored and judged as on a cluster.
 * Handlers and providers run in this process, where mocks and breakpoints work. Each method resolves when all that it
 * has set off has happened. Close it at the end.
 */
export class World {
  #pipes: Pipes | undefined = startNode();
  #program = new Program([]);
  #lastFailure: unknown;
  #last: Promise<unknown> = Promise.resolve(); // commands go one at a time

  private constructor() {}

  static async start(...parts: Part[]): Promise<World> {
    const world = new World();
    try {
      await world.deploy(...parts);
    } catch (error) {
      world.close();
      throw error;
    }
    return world;
  }

  close(): void {
    if (!this.#pipes) return;
    closeSync(this.#pipes.sink); // at which the node exits
    closeSync(this.#pipes.source);
    this.#pipes = undefined;
  }

  /** Replaces the code and keeps the data, as a release does. Rejects with a DeclarationError if it is refused. */
  async deploy(...parts: Part[]): Promise<void> {
    const program = new Program(parts, (error) => (this.#lastFailure = error));
    const body = new Literal(hello(program.actors, program.services, []));
    await this.#inTurn(async () => {
      const before = this.#program;
      this.#program = program;
      try {
        await this.#command({ do: "deploy", body });
      } catch (error) {
        this.#program = before;
        throw error instanceof TurnFailed ? new DeclarationError(error.message) : error;
      }
    });
  }

  /** Has an actor take a message, even an internal one, and gives the reply. Rejects with a Refusal or NotYet. */
  async send<M extends Schema, R extends Schema | undefined>(
    message: Message<M, R>,
    key: string,
    body: z.input<M>,
  ): Promise<R extends Schema ? z.output<R> : undefined> {
    const text = new Literal(message.body.dumpInput(body));
    const reply = await this.#do<string>({ do: "send", type: message.actor, name: message.name, key, body: text });
    return message.reply?.load(reply) as R extends Schema ? z.output<R> : undefined;
  }

  /** Is {@link send} for a body as a client would write it. The reply is plain JSON too. */
  async sendJson(actor: Actor<any>, key: string, message: string, body: string): Promise<unknown> {
    const reply = await this.#do<string>({ do: "send_json", type: actor.name, name: message, key, body });
    return reply ? (parse(`[${reply}]`) as unknown[])[0] : undefined;
  }

  async read<S extends Schema>(actor: Actor<S>, key: string): Promise<z.output<S>> {
    return actor.state.load(await this.#do({ do: "read", type: actor.name, key }));
  }

  async items<V extends Schema>(collection: Collection<any, V>, key: string): Promise<Map<string, z.output<V>>> {
    const command = { do: "items", type: collection.actor, name: collection.name, key };
    const items = await this.#do<[string, string][]>(command);
    return new Map(items.map(([name, value]) => [name, collection.value.load(value)]));
  }

  /** Gives the keys with some values in an index. */
  async find(actor: Actor<any>, index: string, conditions: Conditions = {}): Promise<string[]> {
    const kind = actor.indexes.find(({ name }) => name === index)?.kind;
    if (!kind) throw new TypeError(`"${actor.name}" has no index "${index}"`);
    const where = Object.fromEntries(Object.entries(conditions).map(([name, value]) => [name, spell(value, kind)]));
    return this.#do({ do: "find", type: actor.name, name: index, where });
  }

  async history(actor: Actor<any>, key: string): Promise<TurnRecord[]> {
    const turns = await this.#do<TurnRecord[]>({ do: "history", type: actor.name, key });
    return turns.map((turn) => ({ ...turn, time: new Date(turn.time) }));
  }

  /** Gives when each of an actor's timers is due. */
  async timers(actor: Actor<any>, key: string): Promise<Map<string, Date>> {
    const due = await this.#do<Record<string, string>>({ do: "timers", type: actor.name, key });
    return new Map(Object.entries(due).map(([name, time]) => [name, new Date(time)]));
  }

  async now(): Promise<Date> {
    return new Date(await this.#do<string>({ do: "now" }));
  }

  /** Moves the clock on, and stops at each timer's due time to fire it. */
  async advance(ms: number): Promise<void> {
    await this.#do({ do: "advance", microseconds: new Literal(String(micros(ms))) });
  }

  /** Moves the clock on while nothing runs, and then fires what is overdue. */
  async outage(ms: number): Promise<void> {
    await this.#do({ do: "outage", microseconds: new Literal(String(micros(ms))) });
  }

  /** Holds back what other actors send to one, until {@link deliver}. Use it to have a question time out. */
  delay(actor: Actor<any>, key: string): Promise<void> {
    return this.#do({ do: "delay", type: actor.name, key });
  }

  deliver(actor: Actor<any>, key: string): Promise<void> {
    return this.#do({ do: "deliver", type: actor.name, key });
  }

  /** Has mail or a timer that fails be parked, as on a node, and not reject with TurnFailed. A deploy retries it. */
  allowParking(): Promise<void> {
    return this.#do({ do: "allow_parking" });
  }

  parked(): Promise<Parked[]> {
    return this.#do({ do: "parked" });
  }

  #do<T>(command: object): Promise<T> {
    return this.#inTurn(() => this.#command(command)) as Promise<T>;
  }

  #inTurn<T>(work: () => Promise<T>): Promise<T> {
    const result = this.#last.then(work);
    this.#last = result.catch(() => {});
    return result;
  }

  async #command(command: object): Promise<unknown> {
    this.#lastFailure = undefined;
    let result: Result;
    try {
      result = JSON.parse(await this.#serveUntilResult(writeDocument(command)));
    } catch (error) {
      this.close(); // the two sides are out of step
      throw error instanceof Closed ? new Error("keelhaul-node has ended, or is not installed") : error;
    }
    if (result.refused !== undefined) throw new Refusal(result.refused);
    if (result.not_yet !== undefined) throw new NotYet(result.not_yet);
    if (result.failed !== undefined) throw new TurnFailed(result.failed, { cause: this.#lastFailure });
    return result.value;
  }

  async #serveUntilResult(command: string): Promise<string> {
    this.#open().send("W", command);
    for (;;) {
      const { kind, content } = this.#open().receive();
      if (kind === "S") {
        this.#program.takeSteps(content, () => {}, this.#open());
      } else if (kind === "C") {
        const answer = await this.#program.attempt(content.toString("utf8", 4), new AbortController().signal);
        this.#open().send("C", answer, content.readUInt32LE());
      } else {
        return content.toString();
      }
    }
  }

  #open(): Pipes {
    if (!this.#pipes) throw new Error("the world is closed");
    return this.#pipes;
  }
}

/** Uses named pipes, since those that Node.js makes for a child cannot be read without yielding. */
function startNode(): Pipes {
  const folder = mkdtempSync(join(tmpdir(), "keelhaul-world-"));
  try {
    const [to, from] = [join(folder, "to"), join(folder, "from")];
    execFileSync("mkfifo", [to, from]);
    const script = 'exec "$2" world <"$0" >"$1"';
    const node = spawn("/bin/sh", ["-c", script, to, from, nodeProgram()], { stdio: ["ignore", "ignore", "inherit"] });
    if (node.pid === undefined) throw new Error("no process could be started for the world");
    node.unref();
    const sink = openSync(to, "w");
    return new Pipes(openSync(from, "r"), sink);
  } finally {
    rmSync(folder, { recursive: true });
  }
}

function nodeProgram(): string {
  try {
    return createRequire(import.meta.url).resolve("keelhaul-node/bin/keelhaul-node");
  } catch {
    return "keelhaul-node";
  }
}
