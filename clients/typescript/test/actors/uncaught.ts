// A worker whose code throws a message's text where nothing catches it.

import { setTimeout } from "node:timers/promises";

import * as kh from "keelhaul/actors";
import { z } from "zod";

const till = kh.actor("till", z.object({}));

const bank = kh.service("bank", z.string(), z.string()).provide(function decline(_, card) {
  void Promise.reject(new RangeError(card));
  return setTimeout(1000, "");
});

const paid = till.onAnswer("paid", { body: z.object({}), answer: z.string() }, () => {});

till.on("pay", { body: z.string() }, (t, card) => t.call(bank, card, { then: paid({}), attempts: 1 }));

kh.serve(till, bank);
