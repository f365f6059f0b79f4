"""Follows the turns of whole types."""

import json
import random
import time
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

from ._documents import Turn, decode
from ._exchange import Request
from ._process import PerProcess

WAIT = 4.0  # seconds for which a node may hold a request back. One that has died is noticed only after that.
WORK = 2.0  # seconds that a page gets beyond an attempt's usual time
START = 8.0  # in place of that for a start "now", which has one attempt, and should outlast a failover

_LATE = 'no node said where the feed is as its reader began, and to begin later could skip turns; use start="copy"'


@dataclass(frozen=True)
class Change:
    """A record in a feed: an actor's `turn`, or in a copy only its `state`.

    The state is there in a copy, and if states were asked for. It is as of the turn at `state_position`,
    which may be later than `turn`. `ended` says that the actor stores none.
    `state_version` is the version whose form the state has, if a `Migrate` has raised that above 1, and otherwise 0.
    """

    type: str
    key: str
    turn: Turn | None
    state: Any = None
    state_position: int = 0
    ended: bool = False
    state_version: int = 0


@dataclass(frozen=True)
class FeedPage:
    """Some changes, and the cursor that comes after them.

    `caught_up` says that every turn which was acknowledged before the page was asked for has now been yielded.
    """

    changes: list[Change]
    cursor: str
    caught_up: bool


def pages(process: PerProcess, query: dict[str, Any], until_caught_up: bool, timeout: float) -> Iterator[FeedPage]:
    # Any node will do. To keep to one spares the others from watching every shard.
    near = random.getrandbits(14)  # a slice
    wait = 0.0  # so that a new reader soon has a cursor to save
    while True:
        body = json.dumps({**query, "wait_ms": int(wait * 1000)}).encode()
        request = Request("/v1/feed", body, {"Content-Type": b"application/json"}, ("turns", "cursor"), near)
        nodes, deadline = process.get().nodes, time.monotonic() + wait + timeout
        if query["start"] == "now" and not query["cursor"]:
            document = nodes.poll_at_once(request, START, deadline, _LATE)
        else:
            document = nodes.poll(request, wait + WORK, deadline)
        changes = [_change(actor, None) for actor in document.get("actors", ())]
        changes += [_change(turn, decode(Turn, turn)) for turn in document["turns"]]
        page = FeedPage(changes, document["cursor"], document.get("caught_up", False))
        yield page
        if page.caught_up and until_caught_up:
            return
        query["cursor"], wait = page.cursor, 0 if until_caught_up else WAIT


def _change(record: dict[str, Any], turn: Turn | None) -> Change:
    get = record.get
    state = get("state"), get("state_position", 0), get("ended", False), get("state_version", 0)
    return Change(record["type"], record["key"], turn, *state)
