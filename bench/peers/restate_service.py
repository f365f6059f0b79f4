"""The virtual object of restate.go, in Python. It needs restate-sdk, pydantic and granian."""

import restate
from pydantic import BaseModel


class Event(BaseModel):
    id: str
    kind: str
    cents: int
    port: str
    note: str


class State(BaseModel):
    count: int = 0
    cents: int = 0
    port: str = ""


shipment = restate.VirtualObject("Shipment")


@shipment.handler()
async def apply(ctx: restate.ObjectContext, e: Event) -> int:
    state = await ctx.get("s", type_hint=State) or State()
    state.count += 1
    state.cents += e.cents
    state.port = e.port
    ctx.set("s", state)
    return state.count


@shipment.handler(kind="shared")
async def count(ctx: restate.ObjectSharedContext) -> int:
    return (await ctx.get("s", type_hint=State) or State()).count


app = restate.app([shipment])
