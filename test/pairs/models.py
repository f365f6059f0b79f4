"""Plays generated pairs of releases whose models are Python's. Usage: models.py FIRST COUNT

Two decoders read each value of a worker: the node's and pydantic's. So values go in as a client's JSON, which this file
writes, and are looked at as the objects that handlers get. Neither the oracle nor the comparison uses pydantic.
A release may be refused, and a value may wait. But none may be lost or misread, and what is plainly sound must pass.
"""

from __future__ import annotations

import copy
import dataclasses
import enum
import json
import random
import sys
from collections import Counter
from collections.abc import Callable, Iterator
from datetime import date, datetime, timedelta, timezone
from decimal import Decimal
from typing import Any, Literal
from uuid import UUID

import pydantic

from keelhaul import actors as kh


class Colour(enum.Enum):
    RED = "red"
    GREEN = "green"


TEXTS = ["", "a", 'q"\\\t\n\0', "é\u2028😀<&>", "null", "long " * 600]
LEAVES: dict[str, tuple[Any, list[Any]]] = {
    "int": (int, [0, 1, -1, 5, 2**53 + 1, 2**63 - 1, -(2**63)]),
    "float": (float, [0.0, -0.0, 0.1, 5.0, 1e21, 5e-324, 1.7976931348623157e308, 123456789012345680.0]),
    "bool": (bool, [False, True]),
    "str": (str, TEXTS),
    "time": (datetime, [datetime(2030, 1, 2, 3, 4, 5, 678901, timezone(timedelta(hours=-3.5))), datetime(1, 1, 1)]),
    "date": (date, [date(2030, 1, 2), date(9999, 12, 31)]),
    "decimal": (Decimal, [Decimal("0"), Decimal("1.10"), Decimal("-123456789012345678901234567890.000000001")]),
    "uuid": (UUID, [UUID(int=0), UUID(int=2**127 + 9)]),
    "enum": (Colour, list(Colour)),
    "literal": (Literal["", "x"], ["", "x"]),
    "json": (pydantic.JsonValue, [None, 0, "", [], {}, {"a": [1.5, None, {"A": 10**30}], "\t": "\n"}]),
}
REQUIRED = "required"  # in the place of a default


@dataclasses.dataclass
class Field:
    name: str
    type: Type
    default: tuple[Any] | str


@dataclasses.dataclass
class Type:
    kind: str
    elem: Type | None = None
    fields: list[Field] = dataclasses.field(default_factory=list)

    @property
    def inner(self) -> Type:
        assert self.elem
        return self.elem


def draw_type(r: random.Random, depth: int) -> Type:
    kind = (
        r.choice(["leaf"] * (4 + 3 * depth) + ["optional", "list", "dict", "model", "dataclass"])
        if depth < 3
        else "leaf"
    )
    if kind == "leaf":
        return Type(r.choice(list(LEAVES)))
    if kind in ("model", "dataclass"):
        return draw_object(r, depth + 1, kind)
    elem = draw_type(r, depth + 1)
    return elem if kind == "optional" and elem.kind in ("optional", "json") else Type(kind, elem)


def draw_object(r: random.Random, depth: int, kind: str = "model") -> Type:
    names = r.sample(["a", "A", "b", "note", "NOTE", "é", "type", "default", "properties"], r.randint(1, 4))
    return Type(kind, fields=[draw_field(r, name, depth) for name in names])


def draw_field(r: random.Random, name: str, depth: int) -> Field:
    t = draw_type(r, depth)
    return Field(name, t, draw_default(r, t))


def draw_default(r: random.Random, t: Type) -> tuple[Any] | str:
    if r.random() < 0.25:
        return REQUIRED
    return (None,) if t.kind in ("optional", "json") else (draw_value(r, t),)


def draw_value(r: random.Random, t: Type) -> Any:
    """An object is a dict. Zeros are common, since those are what a release may pass over."""
    if t.kind in LEAVES:
        values = LEAVES[t.kind][1]
        return copy.deepcopy(values[0] if r.random() < 0.4 else r.choice(values))
    if t.kind == "optional":
        return None if r.random() < 0.4 else draw_value(r, t.inner)
    if t.kind == "list":
        return [draw_value(r, t.inner) for _ in range(r.choice([0, 0, 1, 3]))]
    if t.kind == "dict":
        return {key: draw_value(r, t.inner) for key in r.sample(["", "k", "K", "\t😀"], r.choice([0, 0, 1, 3]))}
    return {f.name: draw_value(r, f.type) for f in t.fields if f.type.kind != "dropped"}


def objects_in(t: Type) -> Iterator[Type]:
    if t.kind in ("model", "dataclass"):
        yield t
    for inner in [t.elem] if t.elem else [f.type for f in t.fields]:
        yield from objects_in(inner)


SOUND = ("add", "drop", "reorder")
EDITS = (*SOUND, "add", "add", "require", "remove", "rename", "retype", "allow null", "forbid null", "default")


def edit(r: random.Random, root: Type) -> tuple[Type, str]:
    root = copy.deepcopy(root)
    target, what = r.choice(list(objects_in(root))), r.choice(EDITS)
    f = r.choice(target.fields)
    if what in ("add", "require"):
        new = draw_field(r, "new", 1)
        while (new.default == REQUIRED) != (what == "require"):
            new.default = draw_default(r, new.type)
        target.fields.append(new)
    elif what == "drop":
        f.type, f.default = Type("dropped"), (None,)
    elif what == "reorder":
        target.fields.reverse()
    elif what == "remove":
        target.fields.remove(f)
    elif what == "rename":
        f.name += "2"
    elif what == "allow null" and f.type.kind not in ("optional", "json"):
        f.type, f.default = Type("optional", f.type), (None,)
    else:
        if what == "retype":
            f.type = draw_type(r, 3)
        elif what == "forbid null" and f.type.kind == "optional":
            f.type = f.type.inner
        f.default = draw_default(r, f.type)
    for outer in objects_in(root):  # whose defaults may hold what has changed
        for field in outer.fields:
            if field.default != REQUIRED and field.default[0] and any(o is target for o in objects_in(field.type)):
                field.default, what = (draw_value(r, field.type),), what + " within a default"
    return root, what


class Models:
    """The Python types of one release."""

    def __init__(self) -> None:
        self.classes: dict[int, Any] = {}

    def of(self, t: Type) -> Any:
        if t.kind in LEAVES:
            return LEAVES[t.kind][0]
        if t.kind == "dropped":
            return kh.Dropped
        if t.elem:
            elem = self.of(t.elem)
            return {"optional": lambda: elem | None, "list": lambda: list[elem], "dict": lambda: dict[str, elem]}[
                t.kind
            ]()  # type: ignore
        if id(t) not in self.classes:
            name, fields = f"T{len(self.classes)}_{id(t)}", {f"f_{f.name}": self.field(f) for f in t.fields}
            if t.kind == "model":
                self.classes[id(t)] = pydantic.create_model(name, **fields)
            else:
                namespace = {key: info for key, (_, info) in fields.items()}
                namespace["__annotations__"] = {key: annotation for key, (annotation, _) in fields.items()}
                self.classes[id(t)] = pydantic.dataclasses.dataclass(type(name, (), namespace), kw_only=True)
        return self.classes[id(t)]

    def field(self, f: Field) -> Any:
        default = ... if f.default == REQUIRED else self.build(f.type, f.default[0])
        return self.of(f.type), pydantic.Field(default, alias=f.name)

    def build(self, t: Type, value: Any) -> Any:
        return walk(t, value, lambda o, name: o[name], lambda t, fields: self.of(t)(**fields))


def walk(t: Type, value: Any, get: Callable[[Any, str], Any], make: Callable[[Type, dict[str, Any]], Any]) -> Any:
    if t.kind in LEAVES or value is None:
        return value
    if t.kind == "optional":
        return walk(t.inner, value, get, make)
    if t.kind == "list":
        return [walk(t.inner, v, get, make) for v in value]
    if t.kind == "dict":
        return {k: walk(t.inner, v, get, make) for k, v in value.items()}
    return make(t, {f.name: walk(f.type, get(value, f.name), get, make) for f in t.fields if f.type.kind != "dropped"})


def as_json(value: Any) -> str:
    """It tells 0.0 from -0.0 and from 0, one zone from another, and 1.10 from 1.1."""

    def leaf(v: Any) -> Any:
        return v.value if isinstance(v, enum.Enum) else v.isoformat() if isinstance(v, date) else str(v)

    return json.dumps(value, default=leaf, sort_keys=True)


class Unreadable(Exception):
    """No right reading exists, so the value must wait."""


def read_as(writer: Type, reader: Type, value: Any) -> Any:
    """The oracle. It leaves out a field that the reader lacks: whether that is lost shows when its release is back."""
    if value is None:
        if reader.kind not in ("optional", "json"):
            raise Unreadable
        return None
    if "optional" in (writer.kind, reader.kind):
        return read_as(
            writer.inner if writer.kind == "optional" else writer,
            reader.inner if reader.kind == "optional" else reader,
            value,
        )
    if reader.kind in LEAVES:
        if (writer.kind, reader.kind) == ("int", "float") and float(value) == value:
            return float(value)
        if (writer.kind, reader.kind) == ("float", "int") and int(value) == value:
            return int(value)
        return value
    if writer.kind != reader.kind:
        raise Unreadable
    if reader.kind == "list":
        return [read_as(writer.inner, reader.inner, v) for v in value]
    if reader.kind == "dict":
        return {k: read_as(writer.inner, reader.inner, v) for k, v in value.items()}
    written, read = {f.name: f.type for f in writer.fields}, {}
    for f in reader.fields:
        if f.type.kind == "dropped":
            continue
        if f.name in value:
            read[f.name] = read_as(written[f.name], f.type, value[f.name])
        elif f.default == REQUIRED:
            raise Unreadable
        else:
            read[f.name] = f.default[0]
    return read


class Release:
    """Keeps a value in the state, in a collection and in a timer's message, and notes what its handlers are given."""

    def __init__(self, root: Type) -> None:
        self.root, self.seen = root, ""
        value = Models().of(root)
        state: Any = pydantic.create_model("State", value=(value | None, None))
        self.nothing: Any = pydantic.create_model("Nothing")
        self.actor = kh.Actor("keeper", state)
        items = self.actor.collection("items", value)

        def on(name: str, body: Any, handler: Callable[[Any, Any], None], internal: bool = False) -> Any:
            handler.__annotations__ = {"t": Any, "m": body, "return": None}
            return self.actor.on(name, internal=internal)(handler)

        def keep(t: Any, m: Any) -> None:
            self.see(m)
            t.state.value = m
            items.put(t, "it", m)
            t.set_timer("it", timedelta(hours=1), ring, m)

        def rewrite_item(t: Any, m: Any) -> None:
            item = items.get(t, "it")
            items.put(t, "it", item)
            self.see(item)

        ring = on("ring", value, lambda t, m: self.see(m), internal=True)
        self.keep = f"keep{id(self)}"  # the gate judges a client's message by other rules
        on(self.keep, value, keep)
        on("state", self.nothing, lambda t, m: self.see(t.state.value))
        on("item", self.nothing, rewrite_item)

    def see(self, value: Any) -> None:
        self.seen = as_json(walk(self.root, value, lambda o, name: getattr(o, "f_" + name), lambda _, fields: fields))

    def observe(self, act: Callable[[], Any]) -> str | None:
        """Returns None if the value waits, or is rejected."""
        self.seen = ""
        try:
            act()
        except kh.TurnFailed:
            return None
        return self.seen or None


def spoil(r: random.Random, t: Type, value: dict[str, Any]) -> Iterator[tuple[str, str | None]]:
    """Yields bodies that are a little wrong or short, and what each must be read as, or None if it must be rejected."""
    f = r.choice(t.fields)
    rest = {name: v for name, v in value.items() if name != f.name}
    yield as_json(rest), None if f.default == REQUIRED else as_json({**rest, f.name: f.default[0]})
    if f.name.swapcase() not in value:
        yield as_json({**rest, f.name.swapcase(): value[f.name]}), None
    yield as_json(value)[:-1] + "," + as_json({f.name: value[f.name]})[1:], None
    yield as_json({**value, "unknown": None}), None
    if f.type.kind not in ("optional", "json"):
        yield as_json({**value, f.name: None}), None
    wrong = {
        "int": ["1", 1.5, 2**63, True],
        "float": ["1", 2**63 + 1],
        "bool": [1, "true"],
        "str": [1, "\ud800"],
        "time": [0],
    }
    for other in wrong.get(f.type.kind, []):
        yield as_json({**value, f.name: other}), None


def play(seed: int, tally: Counter[str]) -> None:
    r = random.Random(seed)
    first = draw_object(r, 0)
    second, what = edit(r, first)
    old, new = Release(first), Release(second)

    def expect(got: str | None, want: str | None, where: str) -> None:
        assert got == want, (
            f"seed {seed}, {what}, {where}:\n  got  {got!s:.600}\n  want {want!s:.600}\n{first}\n{second}"
        )

    def read(release: Release, key: str, place: str) -> str | None:
        return release.observe(lambda: w.send_json(release.actor, key, place, "{}"))

    def keep(release: Release, key: str) -> Any:
        value = draw_value(r, release.root)
        expect(
            release.observe(lambda: w.send_json(release.actor, key, release.keep, as_json(value))),
            as_json(value),
            "the body",
        )
        for place in ("state", "item"):
            expect(read(release, key, place), as_json(value), f"its own {place}")
        return value

    def judge(got: str | None, writer: Type, reader: Type, value: Any, where: str, may_wait: bool) -> None:
        tally["values that waited" if got is None else "values that were read"] += 1
        if got is not None or not may_wait:
            try:
                expect(got, as_json(read_as(writer, reader, value)), where)
            except Unreadable:
                expect(got, None, where)

    with kh.World(old.actor) as w:
        w.allow_parking()
        for body, want in spoil(r, first, draw_value(r, first)):
            expect(old.observe(lambda: w.send_json(old.actor, "spoilt", old.keep, body)), want, f"the body {body:.300}")
            tally["bodies"] += 1
        w.advance(timedelta(hours=1))
        value = keep(old, "old")
        try:
            w.deploy(new.actor)
        except kh.DeclarationError as refusal:
            assert what not in SOUND, f"seed {seed}: {what} is refused: {refusal}"
            tally["releases that were refused"] += 1
            return
        tally["releases that were admitted"] += 1
        judge(new.observe(lambda: w.advance(timedelta(hours=1))), first, second, value, "the timer", what not in SOUND)
        for place in ("state", "item"):
            judge(read(new, "old", place), first, second, value, f"the {place}", what not in SOUND)

        # The old release comes back, and saves again all that it can read. The new one must then find it as it was.
        kept = {key: keep(new, key) for key in "abc"}
        w.deploy(old.actor)
        for key, value in kept.items():
            for place in ("state", "item"):
                judge(read(old, key, place), second, first, value, f"the {place}, rolled back", True)
        w.deploy(new.actor)
        for key, value in kept.items():
            for place in ("state", "item"):
                got = read(new, key, place)
                if got is not None or what in SOUND:
                    expect(got, as_json(value), f"the {place}, rolled forward")


if __name__ == "__main__":
    start, count = map(int, sys.argv[1:])
    counts: Counter[str] = Counter()
    faults = 0
    for number in range(start, start + count):
        try:
            play(number, counts)
        except AssertionError as fault:
            faults += 1
            print(fault)
    print(f"{count} pairs, {faults} with a fault: {dict(sorted(counts.items()))}")
    sys.exit(faults > 0)
