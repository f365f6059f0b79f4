// What a program tells the node of itself.

import { createHash } from "node:crypto";
import { readFileSync, statSync } from "node:fs";

import type { Actor } from "./actor.js";
import { writeDocument } from "./codec.js";
import { DeclarationError } from "./errors.js";
import type { Message, Service } from "./messages.js";

const PROTOCOL = 2;

export function hello(actors: Actor[], services: Service[], stubs: Message[]): string {
  const manifest = {
    types: actors.map(describeActor),
    services: services.map(describeService),
    stubs: stubs.map((s) => ({ type: s.actor, name: s.name, message: s.body.schema, reply: s.reply?.schema })),
  };
  return writeDocument({ protocol: PROTOCOL, pid: process.pid, code: digest(actors), manifest });
}

/** Tells releases apart by their functions and the files that declare those. The node checks its indexes after each. */
function digest(actors: Actor[]): number {
  const hash = createHash("sha256");
  for (const name of new Set([process.argv[1] ?? "", ...actors.flatMap(({ files }) => [...files])])) {
    const file = name.startsWith("file:") ? new URL(name) : name;
    if (statSync(file, { throwIfNoEntry: false })?.isFile()) hash.update(readFileSync(file));
  }
  for (const { handlers, indexes, earlier } of actors) {
    hash.update([handlers.map((h) => h.run), indexes.map((x) => x.value), earlier.map((e) => e.upgrade)].join());
  }
  return hash.digest().readUIntBE(0, 6);
}

function describeActor(actor: Actor): unknown {
  return {
    name: actor.name,
    feed: actor.feed,
    states: [...actor.earlier.map(({ codec }) => codec.schema), actor.state.schema],
    handlers: actor.handlers.map((handler) => ({
      name: handler.name,
      message: handler.body.schema,
      internal: handler.internal,
      forget_id: handler.forgetId,
      reply: handler.reply?.schema,
      result: handler.result?.schema,
    })),
    collections: actor.collections.map(({ name, value }) => ({ name, value: value.schema })),
    indexes: actor.indexes.map(({ name, version, kind }) => ({ name, version, kind })),
  };
}

function describeService({ name, request, reply, provider }: Service): unknown {
  if (!provider) throw new DeclarationError(`the service "${name}" has no provider: give it one with provide()`);
  const { concurrency, timeoutMs } = provider;
  return { name, request: request.schema, reply: reply.schema, concurrency, timeout_us: timeoutMs * 1000 };
}
