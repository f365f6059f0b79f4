"""A worker whose code raises a message's text where nothing catches it."""

import asyncio
import threading

from pydantic import BaseModel

from keelhaul import actors as kh


class Till(BaseModel):
    pass


till = kh.Actor("till", Till)
bank = kh.Service("bank", str, str)


def decline(card: str) -> None:
    raise LookupError(card)


class BrokenLoader:
    def get_source(self, name: str) -> str:
        raise EOFError


@till.on("cancel")
def cancel(t: kh.Turn[Till], card: str) -> None:
    scope = {"__name__": "sourceless", "__loader__": BrokenLoader(), "error": asyncio.CancelledError(card)}
    exec(compile("raise error", "sourceless.py", "exec"), scope)


@bank.provide()
async def attempt(key: str, card: str) -> str:
    thread = threading.Thread(target=decline, args=(card,))
    thread.start()
    thread.join()
    asyncio.get_running_loop().call_soon(decline, card)
    await asyncio.sleep(0)
    return ""


@till.on_answer("paid")
def paid(t: kh.Turn[Till], m: Till, answer: kh.Answer[str]) -> None:
    pass


@till.on("pay")
def pay(t: kh.Turn[Till], card: str) -> None:
    t.call(bank, card, then=paid(Till()), attempts=1)


kh.serve(till, bank)
