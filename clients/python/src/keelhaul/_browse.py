"""Lists a type's actors, and what one keeps beside its state."""

import random
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Any
from urllib.parse import quote

from ._documents import decode
from ._exchange import Request
from ._index import Found
from ._process import PerProcess


@dataclass(frozen=True)
class PendingTimer:
    """A timer, which has a `name`, or else a question or a call, which has an `exchange`."""

    message: str
    due_ms: int  # of a question, its time-out; of a call, its next attempt
    name: str | None = None
    every_ms: int | None = None
    exchange: str | None = None
    parked: bool = False
    service: str | None = None  # this and the rest are of a call
    call: str | None = None  # its name
    attempts: int = 0
    last_error: str | None = None
    held: bool = False


@dataclass(frozen=True)
class PendingMail:
    """Mail that is not yet known to have had its turn. An answer has an `exchange`, and no `message`."""

    to: str
    number: int
    message: str | None = None
    exchange: str | None = None


@dataclass(frozen=True)
class Pending:
    """What an actor waits for. Each list stops at a hundred, and then says that there is more."""

    timers: list[PendingTimer]
    outbox: list[PendingMail]
    more_timers: bool = False
    more_outbox: bool = False


def pending_of(document: dict[str, Any]) -> Pending:
    timers = [decode(PendingTimer, timer) for timer in document["timers"]]
    outbox = [decode(PendingMail, mail) for mail in document["outbox"]]
    return decode(Pending, {**document, "timers": timers, "outbox": outbox})


def entries(fetch: Callable[[str], Any], member: str, after: str = "") -> Iterator[Any]:
    """Yield the entries of one page after another. `fetch` gets the query for each. A page may be empty."""
    while True:
        page = fetch(f"after={quote(after, safe='')}")
        yield from page[member]
        if not (after := page.get("next", "")):
            return


def actors(process: PerProcess, timeout: float, type: str, prefix: str) -> Iterator[Found]:
    path = f"/v1/actors/{quote(type, safe='')}?prefix={quote(prefix, safe='')}"

    def fetch(query: str) -> Any:
        request = Request(f"{path}&{query}", members=("actors",), slice=random.getrandbits(14))  # any node will do
        return process.get().nodes.document(request, time.monotonic() + timeout)

    # Nodes of earlier releases list all.
    return (decode(Found, actor) for actor in entries(fetch, "actors") if actor["key"].startswith(prefix))
