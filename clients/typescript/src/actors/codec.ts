// A declared type's JSON and its JSON Schema.

import { z } from "zod";

import { parse } from "../json.js";
import { Misfit } from "./errors.js";
import { Fault, type Form, formOf, Literal } from "./forms.js";
import { wouldRound } from "./numbers.js";

export type Schema = z.core.$ZodType;

export class Codec<T extends Schema = Schema> {
  readonly #form: Form;

  constructor(
    readonly type: T,
    readonly what: string,
  ) {
    this.#form = formOf(type, what);
  }

  get schema(): unknown {
    return this.#form.schema;
  }

  load(text: string): z.output<T> {
    try {
      // The node writes a float as the very one that it has, so this can only be in a z.unknown().
      if (wouldRound(text)) throw new Fault("has a number that a float would round: keep that in a string");
      const value = this.#form.read((parse(`[${text}]`) as unknown[])[0]);
      this.#judge(value);
      return value as z.output<T>;
    } catch (error) {
      throw error instanceof Fault ? new Misfit(`${this.what} cannot be read: ${explain(error)}`) : error;
    }
  }

  /** Writes a value that has all its fields, such as a state. */
  dump(value: unknown): string {
    return this.#dump(value, false);
  }

  /** Writes a value that may leave out the fields that have defaults, such as a message. */
  dumpInput(value: unknown): string {
    return this.#dump(value, true);
  }

  #dump(value: unknown, fill: boolean): string {
    try {
      const text = this.#form.write(value, fill);
      this.#judge(value);
      return text;
    } catch (error) {
      throw error instanceof Fault ? new Misfit(`${this.what} cannot be saved: ${explain(error)}`) : error;
    }
  }

  #judge(value: unknown): void {
    const issue = z.safeParse(this.type, value).error?.issues[0];
    if (!issue) return;
    const fault = new Fault(`is not valid: ${issue.message}`);
    fault.path.push(...issue.path.map(String));
    throw fault;
  }
}

function explain({ path, message }: Fault): string {
  return path.length ? `the field "${path.join(".").replaceAll(".[]", "[]")}" ${message}` : `it ${message}`;
}

/** Writes a document that has schemas in it. Their defaults are JSON already. */
export function writeDocument(part: unknown): string {
  if (part instanceof Literal) return part.json;
  if (Array.isArray(part)) return `[${part.map(writeDocument).join(",")}]`;
  if (typeof part !== "object" || part === null) return JSON.stringify(part);
  const members = Object.entries(part).filter(([, value]) => value !== undefined);
  return `{${members.map(([name, value]) => `${JSON.stringify(name)}:${writeDocument(value)}`).join(",")}}`;
}
