"""Parcelwise in Python. It has the actors of the Go program, under the same names.

    keelhaul-node dev parcelwise.py

PAYMENTS_URL is the payment provider's address, which "settle" posts charges to.
"""

import http.client
import json
import os
import urllib.parse
from datetime import datetime, timedelta, timezone
from typing import Literal

from pydantic import BaseModel

from keelhaul import actors as kh

MOST_CENTS = 2**63 - 1


def added(total: int, cents: int) -> int:
    """Adds an amount to a total, unless the books would then be wrong."""
    if cents <= 0:
        raise kh.Refuse(f"cents must be more than 0, not {cents}")
    if total + cents > MOST_CENTS:
        raise kh.Refuse(f"{cents} cents more would overflow the total of {total}")
    return total + cents


class Noted(BaseModel):
    note: str = ""


class Nothing(BaseModel):
    pass


class Cents(BaseModel):
    cents: int


# Accounts: what each customer owes.


class Account(BaseModel):
    charges: int = 0
    charged_cents: int = 0
    settled_cents: int = 0
    settling_cents: int = 0  # with the payment provider, whose answer has not come
    debits: int = 0  # counts the calls to the provider, and so names them
    unknown_cents: int = 0  # the part of settling_cents whose debits have ended with no answer
    unconfirmed_cents: int = 0  # the part of settled_cents that only the provider's books can confirm
    waiting: list[int] = []  # the cents of each settle that waits for an earlier debit

    @property
    def open_cents(self) -> int:
        return self.charged_cents - self.settled_cents - self.settling_cents


class Charge(BaseModel):
    shipment: str
    number: int
    cents: int


class Debit(BaseModel):
    account: str
    cents: int


class DebitReceipt(BaseModel):
    cents: int = 0  # what the provider has taken under the debit's key, if it says


account = kh.Actor("account", Account)
payments = kh.Service("payments", Debit, DebitReceipt)

CREDIT_LIMIT_CENTS = 50_000_00
MOST_WAITING = 1000


@account.on("charge", internal=True)
def charge(t: kh.Turn[Account], m: Charge) -> None:
    if t.state.charged_cents + m.cents > MOST_CENTS:  # its fee has been acknowledged, so it is parked and not refused
        raise OverflowError("the account's total would overflow")
    t.state.charges += 1
    t.state.charged_cents = added(t.state.charged_cents, m.cents)


@account.on("credit_check", internal=True)
def credit_check(t: kh.Turn[Account], m: Cents) -> Cents:
    left = CREDIT_LIMIT_CENTS - (t.state.charged_cents - t.state.settled_cents)
    if m.cents > left:
        raise kh.Refuse(f"the account has {max(left, 0)} cents of credit left")
    return Cents(cents=left)


@account.on("settle")
def settle(t: kh.Turn[Account], m: Noted) -> None:
    """Sets the open amount aside in the turn that makes the call, so that a second settle cannot collect it again."""
    a = t.state
    cents = a.open_cents - sum(a.waiting)
    if cents > 0 and len(a.waiting) == MOST_WAITING:
        a.waiting[-1] += cents
    elif cents > 0:
        a.waiting.append(cents)
    debit_waiting(t)


def debit_waiting(t: kh.Turn[Account]) -> None:
    """After a restore a receipt may be for more than its debit asked, so an account then has one debit at a time."""
    a = t.state
    while a.waiting and not (t.after_loss and a.settling_cents > a.unknown_cents):
        cents = min(a.waiting.pop(0), a.open_cents)
        if cents > 0:
            a.settling_cents += cents
            a.debits += 1
            t.call(
                payments, Debit(account=t.key, cents=cents), then=debited(Cents(cents=cents)), name=f"debit/{a.debits}"
            )


@account.on_answer("debited")
def debited(t: kh.Turn[Account], m: Cents, answer: kh.Answer[DebitReceipt]) -> None:
    a, error = t.state, answer.error
    if isinstance(error, kh.Unanswered) and error.may_have_acted:
        a.unknown_cents += m.cents  # it stays set aside, so that it is never collected twice
    else:
        a.settling_cents -= m.cents
    if error is None:
        a.settled_cents += answer.reply.cents or m.cents
        if answer.reply.cents == 0 and t.after_loss:
            a.unconfirmed_cents += m.cents
    elif isinstance(error, kh.Unanswered) and error.why == "name_used" and not error.may_have_acted:
        a.waiting.append(m.cents)  # an erasure has set the count back, so try the next name
    debit_waiting(t)


@payments.provide(concurrency=128)
def debit(key: str, request: Debit) -> DebitReceipt:
    url = urllib.parse.urlsplit(os.environ.get("PAYMENTS_URL", ""))
    if not url.netloc:
        raise kh.NotSent("there is no payment provider: start the nodes with PAYMENTS_URL")
    connect = http.client.HTTPSConnection if url.scheme == "https" else http.client.HTTPConnection
    connection = connect(url.netloc, timeout=10)
    try:
        headers = {"Content-Type": "application/json", "Idempotency-Key": key}
        connection.request("POST", url.path.rstrip("/") + "/charges", request.model_dump_json().encode(), headers)
        response = connection.getresponse()
        body = response.read(1 << 20)
    finally:
        connection.close()
    if response.status == 402:
        raise kh.Refuse("the payment was declined")
    if response.status // 100 != 2:
        raise OSError(f"the payment provider answered {response.status}")
    try:  # the status alone says that it was paid
        return DebitReceipt(cents=max(json.loads(body)["cents"], 0))
    except (ValueError, LookupError, TypeError):
        return DebitReceipt()


# Shipments: what is known of each consignment.


class Line(BaseModel):
    marks: str
    goods: str
    pieces: int
    grams: int
    value_cents: int


class Shipment(BaseModel):
    events: int = 0
    status: str = ""
    fees: int = 0
    fees_cents: int = 0
    paid_cents: int = 0
    deadlines_fired: int = 0
    manifest: list[Line] = []


class Receipt(BaseModel):
    events: int


class CarrierEvent(Noted):
    code: str


class CustomsFee(Noted):
    account: str
    cents: int


class Payment(Noted):
    cents: int


class SetManifest(Noted):
    lines: list[Line]


class Deadline(BaseModel):
    name: str
    due_ms: int


class SetDeadline(Deadline, Noted):
    pass


class CancelDeadline(Noted):
    name: str


shipment = kh.Actor("shipment", Shipment)

MOST_FEE_CENTS = 100_000_000_000_00
EPOCH = datetime(1970, 1, 1, tzinfo=timezone.utc)
LAST_MS = 253_402_214_400_000  # in the year 9999


def counted(s: Shipment) -> Receipt:
    s.events += 1
    return Receipt(events=s.events)


@shipment.on("carrier_event")
def carrier_event(t: kh.Turn[Shipment], m: CarrierEvent) -> Receipt:
    t.state.status = m.code
    return counted(t.state)


@shipment.on("customs_fee")
def customs_fee(t: kh.Turn[Shipment], m: CustomsFee) -> Receipt:
    """Records the fee and charges it to the account: both, or neither."""
    if m.cents > MOST_FEE_CENTS:
        raise kh.Refuse(f"a fee is at most {MOST_FEE_CENTS} cents, not {m.cents}")
    t.state.fees_cents = added(t.state.fees_cents, m.cents)
    t.state.fees += 1
    t.send(charge, m.account, Charge(shipment=t.key, number=t.state.fees, cents=m.cents))
    return counted(t.state)


@shipment.on("payment")
def payment(t: kh.Turn[Shipment], m: Payment) -> Receipt:
    t.state.paid_cents = added(t.state.paid_cents, m.cents)
    return counted(t.state)


@shipment.on("set_manifest")
def set_manifest(t: kh.Turn[Shipment], m: SetManifest) -> Receipt:
    t.state.manifest = m.lines
    return counted(t.state)


@shipment.on("deadline", internal=True)
def deadline(t: kh.Turn[Shipment], m: Deadline) -> None:
    t.state.deadlines_fired += 1


@shipment.on("set_deadline")
def set_deadline(t: kh.Turn[Shipment], m: SetDeadline) -> Receipt:
    due = EPOCH + timedelta(milliseconds=min(max(m.due_ms, 0), LAST_MS))
    t.set_timer(m.name, due, deadline, Deadline(name=m.name, due_ms=m.due_ms))
    return counted(t.state)


@shipment.on("cancel_deadline")
def cancel_deadline(t: kh.Turn[Shipment], m: CancelDeadline) -> Receipt:
    t.cancel_timer(m.name)
    return counted(t.state)


@shipment.on("statement", internal=True)
def statement(t: kh.Turn[Shipment], m: Nothing) -> Cents:
    return Cents(cents=t.state.paid_cents - t.state.fees_cents)


# Bookings: the commercial life of the shipment with the same key, from the quay to the gate.

Stage = Literal["", "requested", "rejected", "confirmed", "in_port", "leaving", "released"]


class Booking(BaseModel):
    stage: Stage = ""
    account: str = ""
    freight_cents: int = 0
    demurrage_cents: int = 0
    hold: str = ""  # why customs is holding the box
    checks: int = 0  # of the balance, that are under way
    problem: str = ""  # why it was not confirmed, or not released

    def not_at(self, stage: Stage) -> str:
        return "" if self.stage == stage else f'the booking is "{self.stage}", not "{stage}"'

    def why_it_stays(self) -> str:
        if self.hold:
            return f"customs is holding the box: {self.hold}"
        return "" if self.stage == "leaving" else self.not_at("in_port")


class Book(Noted):
    account: str
    freight_cents: int
    quote_ms: int = 0  # how long the quoted price holds; a minute if zero


class DemurrageDay(BaseModel):
    deadline: datetime


class CustomsHold(Noted):
    reason: str


booking = kh.Actor("booking", Booking)

PATIENCE = timedelta(minutes=1)
DAY = timedelta(days=1)
FREE_TIME = 5 * DAY
DEMURRAGE_DAY_CENTS = 150_00


@booking.on_answer("credit_checked")
def credit_checked(t: kh.Turn[Booking], m: Nothing, answer: kh.Answer[Cents]) -> None:
    t.state.stage = "confirmed"
    if answer.error:
        t.state.stage, t.state.problem = "rejected", f"credit check: {answer.error}"


@booking.on("book")
def book(t: kh.Turn[Booking], m: Book) -> None:
    if t.state.stage not in ("", "rejected"):
        raise kh.Refuse(f'the booking is already "{t.state.stage}"')
    if m.freight_cents <= 0 or not 0 <= m.quote_ms < 2**31:
        raise kh.Refuse("freight_cents must be more than 0, and quote_ms cannot be negative")
    t.state = Booking(stage="requested", account=m.account, freight_cents=m.freight_cents)
    quote = timedelta(milliseconds=m.quote_ms) or PATIENCE
    t.ask(credit_check, m.account, Cents(cents=m.freight_cents), timeout=quote, then=credit_checked(Nothing()))


@booking.on("demurrage_day", internal=True)
def demurrage_day(t: kh.Turn[Booking], m: DemurrageDay) -> None:
    """Goes by the clock, since a timer that could not fire for some days fires once for them all."""
    t.state.demurrage_cents = ((t.now - m.deadline) // DAY + 1) * DEMURRAGE_DAY_CENTS


@booking.on("discharge")
def discharge(t: kh.Turn[Booking], m: Noted) -> None:
    if problem := t.state.not_at("confirmed"):
        raise kh.Refuse(problem)
    t.state.stage = "in_port"
    t.set_timer("demurrage", FREE_TIME, demurrage_day, DemurrageDay(deadline=t.now + FREE_TIME), every=DAY)


@booking.on("customs_hold")
def customs_hold(t: kh.Turn[Booking], m: CustomsHold) -> None:
    if not 0 < len(m.reason.encode()) <= 256:
        raise kh.Refuse("a hold needs a reason, of 1 to 256 bytes")
    if t.state.stage not in ("confirmed", "in_port", "leaving"):
        raise kh.Refuse(f'there is no box to hold: the booking is "{t.state.stage}"')
    t.state.hold = m.reason


@booking.on("customs_clear")
def customs_clear(t: kh.Turn[Booking], m: Noted) -> None:
    t.state.hold = ""


@booking.on_answer("balance_checked")
def balance_checked(t: kh.Turn[Booking], m: Nothing, answer: kh.Answer[Cents]) -> None:
    """Looks at the booking again, because other turns came between the question and now."""
    b = t.state
    b.checks = max(b.checks - 1, 0)
    if b.stage == "released":
        return
    if b.stage == "leaving" and b.checks == 0:
        b.stage = "in_port"
    owed = b.freight_cents + b.demurrage_cents
    if problems := [str(problem) for problem in (answer.error, b.why_it_stays()) if problem]:
        b.problem = "\n".join(problems)
    elif answer.reply.cents < owed:
        b.problem = f"{owed - answer.reply.cents} cents are unpaid"
    else:
        b.stage, b.problem = "released", ""
        t.cancel_timer("demurrage")


@booking.on("release")
def release(t: kh.Turn[Booking], m: Noted) -> None:
    """The box stops being in port before the question leaves, since a fee can reach the shipment after its answer."""
    if problem := t.state.why_it_stays():
        raise kh.Refuse(problem)
    t.state.stage = "leaving"
    t.state.checks += 1
    t.ask(statement, t.key, Nothing(), timeout=PATIENCE, then=balance_checked(Nothing()))


if __name__ == "__main__":
    kh.serve(shipment, account, booking, payments)
