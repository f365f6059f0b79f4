// The virtual object of restate.go, in TypeScript, in six processes.

import cluster from "node:cluster";
import http2 from "node:http2";

import * as restate from "@restatedev/restate-sdk";
import { z } from "zod";

const Event = z.object({ id: z.string(), kind: z.string(), cents: z.int(), port: z.string(), note: z.string() });

interface State {
  count: number;
  cents: number;
  port: string;
}

const shipment = restate.object({
  name: "Shipment",
  handlers: {
    async apply(ctx: restate.ObjectContext, body: unknown): Promise<number> {
      const { cents, port } = Event.parse(body);
      const old = await ctx.get<State>("s");
      const state: State = { count: (old?.count ?? 0) + 1, cents: (old?.cents ?? 0) + cents, port };
      ctx.set("s", state);
      return state.count;
    },
    count: restate.handlers.object.shared(
      async (ctx: restate.ObjectSharedContext): Promise<number> => (await ctx.get<State>("s"))?.count ?? 0,
    ),
  },
});

if (cluster.isPrimary) {
  for (let i = 0; i < 6; i++) cluster.fork({ RESTATE_LOGGING: "ERROR" });
} else {
  const handler = restate.createEndpointHandler({ services: [shipment], bidirectional: process.env.BIDI === "1" });
  http2.createServer(handler).listen(Number(process.argv[2]));
}
