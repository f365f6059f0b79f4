// What a program tells the node of itself.

import type { Actor } from "./actor.js";
import type { Build } from "./build.js";
import { writeDocument } from "./codec.js";
import { DeclarationError } from "./errors.js";
import type { Message, Service } from "./messages.js";

const PROTOCOL = 2;

export function hello(actors: Actor[], services: Service[], stubs: Message[], build?: Build): string {
  const manifest = {
    types: actors.map(describeActor),
    services: services.map(describeService),
    stubs: stubs.map((s) => ({ type: s.actor, name: s.name, message: s.body.schema, reply: s.reply?.schema })),
  };
  return writeDocument({ protocol: PROTOCOL, pid: process.pid, ...build, manifest });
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
