"""The worker of ../mixed. It misbehaves on request, and in the way that the file which $FLAW names says."""

import asyncio
import os
import re
import time
from datetime import timedelta
from pathlib import Path

from pydantic import BaseModel

from keelhaul import actors as kh

flaw = Path(os.environ["FLAW"]).read_text() if Path(os.environ["FLAW"]).exists() else ""
if flaw == "import":
    raise ImportError("a library is missing")


class Box(BaseModel):
    goods: list[str] = []
    heard: list[int] = []


class Pack(BaseModel):
    goods: list[str]


class Packed(BaseModel):
    goods: int


class Cents(BaseModel):
    cents: int = 0


class Charge(Cents):
    shipment: str


class Debit(Cents):
    account: str


class Misspelt(BaseModel):
    CENTS: int


class Trouble(BaseModel):
    how: str


box = kh.Actor("box", Box)
log = box.collection("log", str)
charge = kh.Message("account", "charge", Charge)
credit_check = kh.Question("account", "credit_check", Cents, Cents)
payments = kh.Service("payments", Debit, Cents)  # Go provides it
doubling = kh.Service("doubling", Cents, Cents)
counting = kh.Service("counting", Pack, Packed)  # Go calls it
leaked: list[bytes] = []

if flaw == "stub":
    kh.Message("account", "charge", Misspelt)
if flaw == "union":
    box.collection("either", int | str)  # type: ignore[arg-type]


@doubling.provide()
async def double(key: str, request: Cents) -> Cents:
    await asyncio.sleep(0)
    return Cents(cents=2 * request.cents)


@counting.provide()
def count(key: str, request: Pack) -> Packed:
    return Packed(goods=len(request.goods))


@box.index("goods")
def goods(state: Box) -> int:
    return len(state.goods)


if flaw != "no pack":

    @box.on("pack")
    def pack(t: kh.Turn[Box], m: Pack) -> Packed:
        t.state.goods += m.goods
        return Packed(goods=len(t.state.goods))


@box.on("note")
def note(t: kh.Turn[Box], m: Trouble) -> int:
    log.put(t, f"{log.count(t):04}", m.how)
    return log.count(t)


@box.on_answer("heard")
def heard(t: kh.Turn[Box], m: Cents, answer: kh.Answer[Cents]) -> None:
    t.state.heard = sorted([*t.state.heard, answer.reply.cents])


@box.on("bill")
def bill(t: kh.Turn[Box], m: Cents) -> None:
    t.send(charge, "acme", Charge(shipment=t.key, cents=m.cents))
    t.ask(credit_check, "acme", m, timeout=timedelta(minutes=1), then=heard(m))
    t.call(payments, Debit(account="acme", cents=m.cents), then=heard(m))
    t.call(doubling, m, then=heard(m))


@box.on("trouble")
def trouble(t: kh.Turn[Box], m: Trouble) -> int:
    if m.how == "exit":
        os._exit(3)
    if m.how == "backtrack":  # during which no other thread runs
        Path(os.environ["FLAW"] + ".spinning").write_text(str(os.getpid()))
        re.match("(a+)+$", "a" * 60 + "!")
    while m.how == "hang":
        pass
    while m.how == "gorge":
        leaked.append(b"x" * (16 << 20))
        time.sleep(0.01)
    if m.how == "leak":
        leaked.append(b"x" * (128 << 20))
    if m.how == "raise":
        raise ValueError(f"no {m.how}\nsecond line")
    return os.getpid()


kh.serve(box, doubling, counting)
