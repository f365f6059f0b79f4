// Parcelwise in TypeScript. It has the actors of the Go program, under the same names. Python's can take over its data.
// Go's cannot, since a time is stored as a string here.
//
//     npm install && npm run build && keelhaul-node dev build/parcelwise.js
//
// PAYMENTS_URL is the payment provider's address, which "settle" posts charges to.

import http from "node:http";
import https from "node:https";
import { text as readText } from "node:stream/consumers";

import * as kh from "keelhaul/actors";
import { z } from "zod";

const MOST_CENTS = 2n ** 63n - 1n;

/** Adds an amount to a total, unless the books would then be wrong. */
function added(total: bigint, cents: bigint): bigint {
  if (cents <= 0n) throw new kh.Refuse(`cents must be more than 0, not ${cents}`);
  if (total + cents > MOST_CENTS) throw new kh.Refuse(`${cents} cents more would overflow the total of ${total}`);
  return total + cents;
}

const count = z.int().default(0);
const total = z.int64().default(0n); // Go's totals go beyond 2^53
const text = z.string().default("");

const Noted = z.object({ note: text });
const Nothing = z.object({});
const Cents = z.object({ cents: z.int64() });

// Accounts: what each customer owes.

const Account = z.object({
  charges: count,
  charged_cents: total,
  settled_cents: total,
  settling_cents: total, // with the payment provider, whose answer has not come
  debits: count, // counts the calls to the provider, and so names them
  unknown_cents: total, // the part of settling_cents whose debits have ended with no answer
  unconfirmed_cents: total, // the part of settled_cents that only the provider's books can confirm
  waiting: z.array(z.int64()).default([]), // the cents of each settle that waits for an earlier debit
});
type Account = z.output<typeof Account>;

const openCents = (a: Account): bigint => a.charged_cents - a.settled_cents - a.settling_cents;

const Charge = z.object({ shipment: z.string(), number: z.int(), cents: z.int64() });
const Debit = z.object({ account: z.string(), cents: z.int64() });
const DebitReceipt = z.object({ cents: total }); // what the provider has taken under the debit's key, if it says

const account = kh.actor("account", Account);
const payments = kh.service("payments", Debit, DebitReceipt);

const CREDIT_LIMIT_CENTS = 50_000_00n;
const MOST_WAITING = 1000;

const charge = account.on("charge", { body: Charge, internal: true }, (t, m) => {
  // Its fee has been acknowledged, so it is parked and not refused.
  if (t.state.charged_cents + m.cents > MOST_CENTS) throw new RangeError("the account's total would overflow");
  t.state.charges += 1;
  t.state.charged_cents = added(t.state.charged_cents, m.cents);
});

const creditCheck = account.on("credit_check", { body: Cents, reply: Cents, internal: true }, (t, m) => {
  const left = CREDIT_LIMIT_CENTS - (t.state.charged_cents - t.state.settled_cents);
  if (m.cents > left) throw new kh.Refuse(`the account has ${left > 0n ? left : 0n} cents of credit left`);
  return { cents: left };
});

// It sets the open amount aside in the turn that makes the call, so that a second settle cannot collect it again.
account.on("settle", { body: Noted }, (t) => {
  const a = t.state;
  const cents = a.waiting.reduce((open, waiting) => open - waiting, openCents(a));
  if (cents > 0n) a.waiting.push(a.waiting.length === MOST_WAITING ? a.waiting.pop()! + cents : cents);
  debitWaiting(t);
});

/** After a restore a receipt may be for more than its debit asked, so an account then has one debit at a time. */
function debitWaiting(t: kh.Turn<Account>): void {
  const a = t.state;
  while (a.waiting.length > 0 && !(t.afterLoss && a.settling_cents > a.unknown_cents)) {
    const asked = a.waiting.shift()!;
    const cents = asked < openCents(a) ? asked : openCents(a);
    if (cents <= 0n) continue;
    a.settling_cents += cents;
    a.debits += 1;
    t.call(payments, { account: t.key, cents }, { then: debited({ cents }), name: `debit/${a.debits}` });
  }
}

const debited = account.onAnswer("debited", { body: Cents, answer: DebitReceipt }, (t, m, answer) => {
  const a = t.state;
  const unanswered = answer.error instanceof kh.Unanswered ? answer.error : undefined;
  if (unanswered?.mayHaveActed) {
    a.unknown_cents += m.cents; // it stays set aside, so that it is never collected twice
  } else {
    a.settling_cents -= m.cents;
  }
  if (!answer.error) {
    a.settled_cents += answer.reply.cents || m.cents;
    if (answer.reply.cents === 0n && t.afterLoss) a.unconfirmed_cents += m.cents;
  } else if (unanswered?.why === "name_used" && !unanswered.mayHaveActed) {
    a.waiting.push(m.cents); // an erasure has set the count back, so try the next name
  }
  debitWaiting(t);
});

payments.provide(
  async (key, request, signal) => {
    const url = process.env.PAYMENTS_URL;
    if (!url) throw new kh.NotSent("there is no payment provider: start the nodes with PAYMENTS_URL");
    const response = await new Promise<http.IncomingMessage>((resolve, reject) => {
      const headers = { "Content-Type": "application/json", "Idempotency-Key": key };
      // HTTP/1 pairs answers with requests by their order alone. On a connection that is used again, as fetch's are,
      // one answer too many would settle the next customer's debit. So each attempt has its own.
      const options = { method: "POST", headers, agent: false, signal };
      (url.startsWith("https:") ? https : http)
        .request(`${url.replace(/\/$/, "")}/charges`, options, resolve)
        .on("error", reject)
        .end(`{"account":${JSON.stringify(request.account)},"cents":${request.cents}}`);
    });
    const status = response.statusCode ?? 0;
    const body = await readText(response);
    if (status === 402) throw new kh.Refuse("the payment was declined");
    if (status < 200 || status > 299) throw new Error(`the payment provider answered ${status}`);
    return { cents: centsIn(body) };
  },
  { concurrency: 128 },
);

/** Is zero if a receipt does not say, or says more than a number holds. The status alone says that it was paid. */
function centsIn(receipt: string): bigint {
  try {
    return BigInt(z.object({ cents: z.int().positive() }).parse(JSON.parse(receipt)).cents);
  } catch {
    return 0n;
  }
}

// Shipments: what is known of each consignment.

const Line = z.object({
  marks: z.string(),
  goods: z.string(),
  pieces: z.int(),
  grams: z.int64(),
  value_cents: z.int64(),
});

const Shipment = z.object({
  events: count,
  status: text,
  fees: count,
  fees_cents: total,
  paid_cents: total,
  deadlines_fired: count,
  manifest: z.array(Line).default([]),
});

const Receipt = z.object({ events: z.int() });
const Deadline = z.object({ name: z.string(), due_ms: z.int64() });

const shipment = kh.actor("shipment", Shipment);

const MOST_FEE_CENTS = 100_000_000_000_00n;
const LAST_MS = 253_402_214_400_000; // in the year 9999

function counted(s: z.output<typeof Shipment>): z.input<typeof Receipt> {
  s.events += 1;
  return { events: s.events };
}

shipment.on("carrier_event", { body: Noted.extend({ code: z.string() }), reply: Receipt }, (t, m) => {
  t.state.status = m.code;
  return counted(t.state);
});

// It records the fee and charges it to the account: both, or neither.
const CustomsFee = Noted.extend({ account: z.string(), cents: z.int64() });
shipment.on("customs_fee", { body: CustomsFee, reply: Receipt }, (t, m) => {
  if (m.cents > MOST_FEE_CENTS) throw new kh.Refuse(`a fee is at most ${MOST_FEE_CENTS} cents, not ${m.cents}`);
  t.state.fees_cents = added(t.state.fees_cents, m.cents);
  t.state.fees += 1;
  t.send(charge, m.account, { shipment: t.key, number: t.state.fees, cents: m.cents });
  return counted(t.state);
});

shipment.on("payment", { body: Noted.extend(Cents.shape), reply: Receipt }, (t, m) => {
  t.state.paid_cents = added(t.state.paid_cents, m.cents);
  return counted(t.state);
});

shipment.on("set_manifest", { body: Noted.extend({ lines: z.array(Line) }), reply: Receipt }, (t, m) => {
  t.state.manifest = m.lines;
  return counted(t.state);
});

const deadline = shipment.on("deadline", { body: Deadline, internal: true }, (t) => {
  t.state.deadlines_fired += 1;
});

shipment.on("set_deadline", { body: Noted.extend(Deadline.shape), reply: Receipt }, (t, m) => {
  const due = new Date(Math.min(Math.max(Number(m.due_ms), 0), LAST_MS));
  t.setTimer(m.name, due, deadline, { name: m.name, due_ms: m.due_ms });
  return counted(t.state);
});

shipment.on("cancel_deadline", { body: Noted.extend({ name: z.string() }), reply: Receipt }, (t, m) => {
  t.cancelTimer(m.name);
  return counted(t.state);
});

const statement = shipment.on("statement", { body: Nothing, reply: Cents, internal: true }, (t) => ({
  cents: t.state.paid_cents - t.state.fees_cents,
}));

// Bookings: the commercial life of the shipment with the same key, from the quay to the gate.

const Booking = z.object({
  stage: z.enum(["", "requested", "rejected", "confirmed", "in_port", "leaving", "released"]).default(""),
  account: text,
  freight_cents: total,
  demurrage_cents: total,
  hold: text, // why customs is holding the box
  checks: count, // of the balance, that are under way
  problem: text, // why it was not confirmed, or not released
});
type Booking = z.output<typeof Booking>;

function notAt(b: Booking, stage: Booking["stage"]): string {
  return b.stage === stage ? "" : `the booking is "${b.stage}", not "${stage}"`;
}

function whyItStays(b: Booking): string {
  if (b.hold) return `customs is holding the box: ${b.hold}`;
  return b.stage === "leaving" ? "" : notAt(b, "in_port");
}

const booking = kh.actor("booking", Booking);

const PATIENCE_MS = 60_000;
const DAY_MS = 86_400_000;
const FREE_MS = 5 * DAY_MS;
const DEMURRAGE_DAY_CENTS = 150_00n;

const creditChecked = booking.onAnswer("credit_checked", { body: Nothing, answer: Cents }, (t, _, { error }) => {
  t.state.stage = error ? "rejected" : "confirmed";
  if (error) t.state.problem = `credit check: ${error.message}`;
});

// quote_ms is how long the quoted price holds; a minute if zero.
const Book = Noted.extend({ account: z.string(), freight_cents: z.int64(), quote_ms: count });
booking.on("book", { body: Book }, (t, m) => {
  if (!["", "rejected"].includes(t.state.stage)) throw new kh.Refuse(`the booking is already "${t.state.stage}"`);
  if (m.freight_cents <= 0n || m.quote_ms < 0 || m.quote_ms >= 2 ** 31) {
    throw new kh.Refuse("freight_cents must be more than 0, and quote_ms cannot be negative");
  }
  t.state = Booking.parse({ stage: "requested", account: m.account, freight_cents: m.freight_cents });
  const timeoutMs = m.quote_ms || PATIENCE_MS;
  t.ask(creditCheck, m.account, { cents: m.freight_cents }, { timeoutMs, then: creditChecked({}) });
});

// It goes by the clock, since a timer that could not fire for some days fires once for them all.
const DemurrageDay = z.object({ deadline: z.iso.datetime({ offset: true }) });
const demurrageDay = booking.on("demurrage_day", { body: DemurrageDay, internal: true }, (t, m) => {
  const days = Math.floor((t.now.getTime() - Date.parse(m.deadline)) / DAY_MS) + 1;
  t.state.demurrage_cents = BigInt(days) * DEMURRAGE_DAY_CENTS;
});

booking.on("discharge", { body: Noted }, (t) => {
  const problem = notAt(t.state, "confirmed");
  if (problem) throw new kh.Refuse(problem);
  t.state.stage = "in_port";
  const due = new Date(t.now.getTime() + FREE_MS);
  t.setTimer("demurrage", due, demurrageDay, { deadline: due.toISOString() }, { everyMs: DAY_MS });
});

booking.on("customs_hold", { body: Noted.extend({ reason: z.string() }) }, (t, m) => {
  if (!m.reason || Buffer.byteLength(m.reason) > 256) throw new kh.Refuse("a hold needs a reason, of 1 to 256 bytes");
  if (!["confirmed", "in_port", "leaving"].includes(t.state.stage)) {
    throw new kh.Refuse(`there is no box to hold: the booking is "${t.state.stage}"`);
  }
  t.state.hold = m.reason;
});

booking.on("customs_clear", { body: Noted }, (t) => {
  t.state.hold = "";
});

// It looks at the booking again, because other turns came between the question and now.
const balanceChecked = booking.onAnswer("balance_checked", { body: Nothing, answer: Cents }, (t, _, answer) => {
  const b = t.state;
  b.checks = Math.max(b.checks - 1, 0);
  if (b.stage === "released") return;
  if (b.stage === "leaving" && b.checks === 0) b.stage = "in_port";
  const owed = b.freight_cents + b.demurrage_cents;
  if (answer.error || whyItStays(b)) {
    b.problem = [answer.error?.message, whyItStays(b)].filter(Boolean).join("\n");
  } else if (answer.reply.cents < owed) {
    b.problem = `${owed - answer.reply.cents} cents are unpaid`;
  } else {
    b.stage = "released";
    b.problem = "";
    t.cancelTimer("demurrage");
  }
});

// The box stops being in port before the question leaves, since a fee can reach the shipment after its answer.
booking.on("release", { body: Noted }, (t) => {
  const problem = whyItStays(t.state);
  if (problem) throw new kh.Refuse(problem);
  t.state.stage = "leaving";
  t.state.checks += 1;
  t.ask(statement, t.key, {}, { timeoutMs: PATIENCE_MS, then: balanceChecked({}) });
});

kh.serve(shipment, account, booking, payments);
