// Takes steps and makes calls. docs/internals/worker-protocol.md in Keelhaul's source describes the lines.

import { z } from "zod";

import { parse } from "../json.js";
import { Actor, type Handler, spell } from "./actor.js";
import type { Codec } from "./codec.js";
import { deferred, withTicks } from "./deferred.js";
import { DeclarationError, Misfit, NotSent, NotYet, Refusal, Refuse, TimedOut, Unanswered } from "./errors.js";
import { type Answer, Service } from "./messages.js";
import type { Pipes } from "./pipes.js";
import { Effects, type Occasion, Turn } from "./turn.js";
import { framesOf } from "./uncaught.js";

// A frame ends early after so long, or with so many characters of answers. The node sends the rest again.
const FRAME_MS = 20;
const FRAME_LENGTH = 1 << 20;
// No turn may write nearly so much. A character takes up to three bytes.
const LONGEST_ANSWER = 16 << 20;

const PASSED_OVER = "-";
const PRESENT = "-1";

export type Part = Actor<any> | Service<any, any>;
type Line = [string, string, string, string, string, string, string, string, string];
type Ask = (query: string) => string;

/** A step's answer, and the state that it leaves to a step that is chained to it. */
interface Outcome {
  answer: string;
  left?: { text: string; version: string };
}

/** Keeps nothing between frames. */
export class Program {
  readonly actors: Actor[];
  readonly services: Service[];
  readonly #handlers: [Actor, Handler][];

  constructor(
    parts: Part[],
    readonly onFailure: (error: unknown) => void = () => {},
  ) {
    this.actors = parts.filter((part) => part instanceof Actor);
    this.services = parts.filter((part) => part instanceof Service);
    if (this.actors.length + this.services.length !== parts.length) {
      throw new DeclarationError("only an actor or a service can be served");
    }
    this.#handlers = this.actors.flatMap((actor) => actor.handlers.map((h): [Actor, Handler] => [actor, h]));
  }

  /** Answers the first few steps of a frame. It notes the number of each before it takes it, and then 0. */
  takeSteps(frame: Buffer, note: (step: number) => void, pipes: Pipes): void {
    const frameNumber = frame.readUInt32LE();
    const end = performance.now() + FRAME_MS;
    let answers = "";
    let outcome: Outcome = { answer: "" };
    for (const [i, text] of frame.toString("utf8", 4, frame.length - 1).split("\n").entries()) {
      note(i + 1);
      const line = text.split("\t") as Line;
      const ask = (query: string) => pipes.ask(frameNumber, i + 1, query);
      try {
        const before = deferred();
        outcome = withTicks(() => (line[0] === "t" ? this.#turn(line, outcome.left, ask) : this.#inspect(line)));
        if (deferred() !== before && outcome.answer.startsWith(".")) {
          throw new Misfit("the turn made a promise or a timer, or awaits a callback: use ask, call or setTimer");
        }
        if (outcome.answer.length > LONGEST_ANSWER) {
          throw new Misfit("the turn would write too much: move what grows into a collection");
        }
      } catch (error) {
        outcome = { answer: this.#failure(error) };
      }
      pipes.check(); // while the step is noted, so that the node knows whose fault it is
      answers += `${i + 1}\t${outcome.answer}\n`;
      if (answers.length > FRAME_LENGTH || performance.now() > end) break;
    }
    note(0);
    pipes.send("S", answers, frameNumber);
  }

  #turn(line: Line, left: Outcome["left"], ask: Ask): Outcome {
    const [, number, now, position, key, body, text, version, told] = line;
    const [actor, handler] = this.#handlers[Number(number)]!;
    const start = text ? { text, version } : left;
    if (!start) return { answer: PASSED_OVER };
    let message: unknown;
    try {
      message = handler.body.load(body);
    } catch (error) {
      if (error instanceof Misfit) return { answer: verdict("B", error.message) };
      throw error;
    }
    const state = load(actor, start.text, start.version);
    const before = start.version === "0" ? "" : indexedBefore(actor, start.text, start.version);
    const occasion = told ? (parse(told) as Occasion) : {};
    const effects = new Effects(ask);
    const t = new Turn(state, actor.name, JSON.parse(key), Number(position), now, occasion, effects);
    let returned: unknown;
    try {
      returned = withTicks(() => handler.run(t, message, handler.result && answerOf(handler.result, occasion)));
    } catch (error) {
      if (effects.gaveUp) return { answer: PASSED_OVER };
      if (error instanceof Refuse) return { answer: verdict("R", error.message), left: start };
      if (error instanceof NotYet) return { answer: verdict("N", error.message) };
      throw error;
    } finally {
      effects.close();
    }
    if (effects.gaveUp) return { answer: PASSED_OVER };
    if (returned instanceof Promise) {
      returned.catch(() => {}); // the turn's failure is the one to report
      throw new Misfit("the handler returned a promise, and a turn does not wait: use ask or call");
    }
    if (!handler.reply && returned !== undefined) {
      throw new Misfit("the handler returned something, and its message declares no reply");
    }
    const reply = handler.reply?.dumpInput(returned) ?? "";
    const done = `${reply}\t${effects.list.length ? `[${effects.list.join(",")}]` : ""}\t${before}`;
    if (effects.ends) return { answer: `.\t\t${done}\t` };
    const saved = actor.state.dump(t.state);
    const after = actor.indexes.length ? indexed(actor, saved, PRESENT, "*") : "";
    return { answer: `.\t${saved}\t${done}\t${after}`, left: { text: saved, version: PRESENT } };
  }

  #inspect([, number, , , , which, text, version]: Line): Outcome {
    const actor = this.actors[Number(number)]!;
    if (which) return { answer: `.\t\t\t\t\t${indexed(actor, text, version, which)}` };
    return { answer: `.\t${actor.state.dump(load(actor, text, version))}\t\t\t\t` };
  }

  /** Makes one attempt at a call. It answers as soon as the signal is aborted, whatever the provider does. */
  async attempt(line: string, signal: AbortSignal): Promise<string> {
    const [number, key, body] = line.split("\t") as [string, string, string];
    const { request, reply, provider } = this.services[Number(number)]!;
    let asked: unknown;
    try {
      asked = request.load(body);
    } catch (error) {
      return error instanceof Misfit ? verdict("B", error.message) : this.#failure(error);
    }
    try {
      const result = await new Promise((resolve, reject) => {
        signal.addEventListener("abort", () => reject(signal.reason));
        Promise.resolve(provider!.attempt(key, asked, signal)).then(resolve, reject);
      });
      return `.\t${reply.dumpInput(result)}`;
    } catch (error) {
      if (error instanceof Refuse) return verdict("R", error.message);
      return error instanceof NotSent ? verdict("U", error.message) : this.#failure(error);
    }
  }

  /** The sender gets one line. The log gets the error's class and its stack, which quote no value. */
  #failure(error: unknown): string {
    this.onFailure(error);
    if (!(error instanceof Error)) {
      const log = `a ${typeof error} was thrown, and not an Error`;
      return verdict("F", log, log);
    }
    const message = String(error.message);
    const first = (error instanceof z.core.$ZodError ? z.prettifyError(error) : message).split("\n")[0]!;
    const trace = framesOf(error);
    if (error instanceof Misfit) return verdict("F", first, first.split(":")[0], trace);
    const name = error.constructor.name;
    return verdict("F", first ? `${name}: ${first}` : name, name, trace);
  }
}

function verdict(letter: string, text: string, log?: string, stack?: string): string {
  const sound = (part?: string) => part?.slice(0, 65536).replace(/\p{Surrogate}/gu, "\ufffd");
  return `${letter}\t${JSON.stringify({ text: sound(text), log: sound(log), stack: sound(stack) })}`;
}

function load(actor: Actor, text: string, version: string): unknown {
  const earlier = actor.earlier[Number(version) - 1];
  return actor.state.load(earlier ? actor.state.dumpInput(earlier.upgrade(earlier.codec.load(text))) : text);
}

/** `which` is an index's number, or "*" for all. Each has its own copy of the state, since sort() changes an array. */
function indexed(actor: Actor, text: string, version: string, which: string): string {
  const values = actor.indexes.map(({ value, kind }, i) =>
    which === "*" || which === String(i) ? spell(value(load(actor, text, version)), kind) : null,
  );
  return JSON.stringify(values);
}

/** Is empty for a state that an index cannot take, which may be older than it. So a turn can still mend that. */
function indexedBefore(actor: Actor, text: string, version: string): string {
  try {
    return actor.indexes.length ? indexed(actor, text, version, "*") : "";
  } catch {
    return "";
  }
}

function answerOf(result: Codec, { refused, unanswered, timed_out, reply }: Occasion): Answer<unknown> {
  if (refused !== undefined) return { error: new Refusal(refused) };
  if (unanswered) return { error: new Unanswered(unanswered.why, unanswered.may_have_acted, unanswered.last_error) };
  if (timed_out) return { error: new TimedOut("no answer came in time") };
  return { reply: result.load(reply!) };
}
