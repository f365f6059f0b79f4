// An actor whose provider asks a bank over HTTP, in the ways that Node.js offers, and keeps what it was told.

import { get } from "node:http";
import { text } from "node:stream/consumers";

import * as kh from "keelhaul/actors";
import { z } from "zod";

const bank = kh.service("bank", z.string(), z.string());
bank.provide(async (_, url) => {
  if (url.includes("/fetch-")) return (await fetch(url)).text();
  return text(await new Promise((resolve, reject) => get(url, resolve).on("error", reject)));
});

const account = kh.actor("account", z.object({ told: z.string().default("") }));
const told = account.onAnswer("told", { body: z.object({}), answer: z.string() }, (t, _, answer) => {
  t.state.told = answer.error ? "nothing" : answer.reply;
});
account.on("debit", { body: z.string() }, (t, url) => t.call(bank, url, { then: told({}) }));

kh.serve(account, bank);
