"""Runs the cases that every language's library must pass, on the actors that they call for."""

import json
import re
from dataclasses import dataclass, field
from datetime import datetime, timedelta
from pathlib import Path
from typing import Any, Literal
from unittest import TestCase

from pydantic import BaseModel, Field, JsonValue, create_model, model_serializer
from pydantic_core import to_jsonable_python

from keelhaul import actors as kh

MINUTE = timedelta(minutes=1)


class Jar(BaseModel):
    n: int = 0
    heard: list[str] = []


class Add(BaseModel):
    n: int = Field(le=1000)
    then: Literal["", "refuse", "wait", "fail"] = ""


class Nothing(BaseModel):
    pass


class Shelve(BaseModel):
    put: list[str] = []
    delete: list[str] = []


class Values(BaseModel):
    big: int = 0
    real: float = 0
    text: str = "none"
    maybe: int | None = None
    names: dict[str, int] = {}
    any: JsonValue = None


class Euros(BaseModel):
    euros: int = 0


class Cents(BaseModel):
    cents: int = 0


jar, safe = kh.Actor("jar", Jar), kh.Actor("safe", Values)
shelf = jar.collection("shelf", int)
doubling = kh.Service("doubling", Add, int)


def misbehave(m: Add, wait: type[Exception]) -> None:
    if m.then:
        raise {"refuse": kh.Refuse("no"), "wait": wait("later"), "fail": ValueError("broken")}[m.then]


@jar.on("count", internal=True)
def count(t: kh.Turn[Jar], m: Add) -> None:
    t.state.n += m.n * (t.beats or 1)


@jar.on("add")
def add(t: kh.Turn[Jar], m: Add) -> int:
    t.state.n += m.n
    t.send(count, "total", m)
    misbehave(m, kh.NotYet)
    return t.state.n


@jar.on("drip")
def drip(t: kh.Turn[Jar], m: Nothing) -> None:
    t.set_timer("drip", MINUTE, count, Add(n=1), every=MINUTE)


@jar.on("plug")
def plug(t: kh.Turn[Jar], m: Nothing) -> None:
    t.cancel_timer("drip")


@jar.on("end")
def end(t: kh.Turn[Jar], m: Nothing) -> None:
    t.end()


@jar.on_answer("heard")
def heard(t: kh.Turn[Jar], m: Add, answer: kh.Answer[int]) -> None:
    error = answer.error
    if isinstance(error, kh.Unanswered):
        text = error.why + (", perhaps done" if error.may_have_acted else "")
    elif isinstance(error, kh.TimedOut):
        text = "timed out"
    else:
        text = f"refused {error}" if error else str(answer.reply)
    t.state.heard.append(f"{m.n}: {text}")


@jar.on("ask")
def ask(t: kh.Turn[Jar], m: Add) -> None:
    t.ask(add, "other", m, timeout=MINUTE, then=heard(m))


@jar.on("call")
def call(t: kh.Turn[Jar], m: Add) -> None:
    t.call(doubling, m, then=heard(m), attempts=2)


@doubling.provide()
async def double(key: str, request: Add) -> int:
    misbehave(request, kh.NotSent)
    return 2 * request.n


@jar.on("shelve")
def shelve(t: kh.Turn[Jar], m: Shelve) -> list[str]:
    for key in m.put:
        shelf.put(t, key, (shelf.get(t, key) or 0) + 1)
    for key in m.delete:
        shelf.delete(t, key)
    return [str(shelf.count(t)), *(f"{key}={n}" for key, n in shelf.scan(t, limit=3))]


@jar.index("n")
def by_n(state: Jar) -> int | None:
    return state.n or None


@safe.on("swap")
def swap(t: kh.Turn[Values], m: Values) -> Values:
    before, t.state = t.state, m
    return before


first, renamed, migrated = kh.Actor("tab", Euros), kh.Actor("tab", Cents), kh.Actor("tab", Cents)
RELEASES: dict[str, kh.Actor[Any]] = {"first": first, "renamed": renamed, "migrated": migrated}


@first.on("add")
def add_euros(t: kh.Turn[Euros], m: Add) -> int:
    t.state.euros += m.n
    return t.state.euros


def add_cents(t: kh.Turn[Cents], m: Add) -> int:
    t.state.cents += m.n
    return t.state.cents


renamed.on("add")(add_cents)
migrated.on("add")(add_cents)


@migrated.migrate(1)
def to_cents(old: Euros) -> Cents:
    return Cents(cents=100 * old.euros)


class Tidy(BaseModel):
    """To the node, such a model is a dictionary of any JSON."""

    @model_serializer(mode="wrap")
    def without_nulls(self, write: Any) -> dict[str, Any]:
        return {name: value for name, value in write(self).items() if value is not None}


def add_release(name: str, base: type[BaseModel] = BaseModel, **fields: Any) -> None:
    """Its actor keeps what it is sent, and answers a touch with its state."""
    state: Any = create_model("State", __base__=base, **fields)
    RELEASES[name] = kh.Actor("tab", state)

    def keep(t: Any, m: Any) -> None:
        t.state = m

    def touch(t: Any, m: Any) -> Any:
        return t.state

    keep.__annotations__ = {"t": Any, "m": state, "return": None}
    touch.__annotations__ = {"t": Any, "m": Nothing, "return": state}
    RELEASES[name].on(f"keep_{name}")(keep)
    RELEASES[name].on(f"touch_{name}")(touch)


add_release("set", Tidy, fees=(set[int], set()))
add_release("list", Tidy, fees=(list[int], []))
add_release("euros", owed=(int, 0), currency=(str, "EUR"))
add_release("dollars", owed=(int, 0), currency=(str, "USD"))
add_release("tidy", Tidy, owed=(int, 0))
add_release("tidy_points", Tidy, owed=(int, 0), points=(int, 0))
add_release("tidy_debt", Tidy, debt=(int, 0), points=(int, 0))
add_release("bare", owed=(int, 0))
add_release("rate", owed=(int, 0), rate=(float, 0))
add_release("dropped", owed=(int, 0), rate=(kh.Dropped, None))
add_release("returned", owed=(int, 0), rate=(float, 0), more=(int, 0))


class Cargo(BaseModel):
    id: str

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Cargo) and self.id == other.id


class InsuredCargo(Cargo):
    cents: int = 900


@dataclass
class Voyage:
    stops: list[str] = field(default_factory=list)
    times: list[datetime] = field(default_factory=list)
    cargo: list[Cargo] = field(default_factory=list)


class Stop(BaseModel):
    port: str
    at: datetime
    then: Literal["", "misspell", "subclass"] = ""


ship = kh.Actor("ship", Voyage)


@ship.on("stop")
def stop(t: kh.Turn[Voyage], m: Stop) -> Voyage:
    t.state.stops.append(m.port)
    t.state.times.append(m.at)
    if m.then == "misspell":
        t.state.stop = m.port  # type: ignore[attr-defined]
    elif m.then == "subclass":
        t.state.cargo.append(InsuredCargo(id="c"))
    return t.state


@ship.index("last")
def last_by_name(state: Voyage) -> str | None:
    state.stops.sort()
    return state.stops.pop() if state.stops else None


@ship.index("stops")
def stops(state: Voyage) -> int:
    return len(state.stops)


ERRORS = {"refused": kh.Refusal, "not_yet": kh.NotYet, "failed": kh.TurnFailed, "rejected": kh.DeclarationError}


def take(w: kh.World, types: dict[str, kh.Actor[Any]], step: dict[str, Any]) -> Any:
    verb, subject = next(iter(step.items()))
    if verb in ("advance", "outage"):
        return getattr(w, verb)(timedelta(seconds=subject))
    if verb == "deploy":
        w.deploy(jar, safe, ship, doubling, RELEASES[subject])
        return types.update(tab=RELEASES[subject])
    name, key, *message = subject.split("/")
    if verb == "send":
        return w.send_json(types[name], key, message[0], step["body"])
    if verb == "read":
        return to_jsonable_python(w.read(types[name], key))
    return getattr(w, verb)(types[name], key, **step.get("where", {}))


class Shared(TestCase):
    def test_the_shared_cases(self) -> None:
        cases = json.loads((Path(__file__).parents[2] / "testdata/actor_cases.json").read_text())
        for name, steps in cases.items():
            with self.subTest(name), kh.World(jar, safe, ship, doubling) as w:
                types: dict[str, kh.Actor[Any]] = {"jar": jar, "safe": safe, "ship": ship}
                for step in steps:
                    if word := next((word for word in ERRORS if word in step), None):
                        with self.assertRaisesRegex(ERRORS[word], re.escape(step[word]), msg=step):
                            take(w, types, step)
                    else:
                        got = take(w, types, step)
                        if "gives" in step:
                            self.assertEqual(got, step["gives"], step)
