"""What the cluster answers with."""

import json
from dataclasses import dataclass, fields
from decimal import Decimal
from functools import cache
from typing import TYPE_CHECKING, Any, TypeVar

if TYPE_CHECKING:
    from _typeshed import DataclassInstance


@dataclass(frozen=True)
class Ack:
    """A message is applied and saved. If `duplicate`, another call had done that, and this is its answer."""

    position: int
    token: int
    duplicate: bool
    reply: Any
    erased: bool = False  # it had a reply, which an erasure has since taken


@dataclass(frozen=True)
class Snapshot:
    """An actor's state after the turn at `position`, when its shard had had so many forced recoveries and restores."""

    position: int
    state: Any
    recoveries: int = 0


@dataclass(frozen=True)
class Turn:
    """One entry of a history. It came from a client (`id`), an actor (`from_`) or a `timer`."""

    position: int
    token: int
    node: str
    time_ms: int
    message: str
    body: Any
    outcome: str
    reason: str | None = None
    id: str | None = None
    from_: str | None = None
    timer: str | None = None
    exchange: str | None = None
    result: Any = None
    erased: bool = False  # and so without its body
    erases: bool = False  # itself, and all turns before it
    sent_by: str | None = None  # with `id`: the name of the client's API token


_D = TypeVar("_D", bound="DataclassInstance")


def decode(kind: type[_D], document: dict[str, Any]) -> _D:
    """Take the fields that we know, and leave any that a newer node has added."""
    names = _names(kind)
    return kind(**{names[key]: value for key, value in document.items() if key in names})


@cache
def _names(kind: Any) -> dict[str, str]:
    return {f.name.rstrip("_"): f.name for f in fields(kind)}


def parse(text: str | bytes) -> Any:
    """Read JSON. An integer with more digits than Python's `int` will read, 4,300 by default, becomes a Decimal."""
    try:
        return json.loads(text)
    except ValueError:  # the hook would slow every other document down
        return json.loads(text, parse_int=_integer)


def _integer(digits: str) -> int | Decimal:
    try:
        return int(digits)
    except ValueError:
        return Decimal(digits)
