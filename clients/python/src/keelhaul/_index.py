"""Finds actors by their values in an index."""

import hashlib
import json
import random
import time
from collections.abc import Iterator
from dataclasses import dataclass
from datetime import datetime, timezone
from typing import Any
from urllib.parse import quote, urlencode

from ._exchange import Request
from ._process import PerProcess

WORK = 8.0  # seconds that a query gets beyond an attempt's usual time. A count may have to read every entry.
LONG_TEXT, SORTED_BYTES = 2048, 256  # A text of more bytes goes as its first so many and its hash, so that it fits a URL.

Value = str | int | float | bool | datetime


@dataclass(frozen=True)
class Found:
    """An actor's key, the position of its latest turn, and its value, unless that is the one that was asked for."""

    key: str
    position: int
    value: Any = None


class Query:
    """The actors that have some values in an index. Iterate over it, or `count` it: each asks the cluster anew."""

    def __init__(self, process: PerProcess, timeout: float, type: str, index: str, conditions: dict[str, Value]) -> None:
        spelt = {name: _spell(value) for name, value in conditions.items()}
        if len(text := spelt.get("eq", "").encode()) > LONG_TEXT:
            del spelt["eq"]
            spelt["eq_hashed"] = (text[:SORTED_BYTES] + hashlib.sha256(text).digest()).hex()
        query = urlencode(spelt)
        self._path = f"/v1/indexes/{quote(type, safe='')}/{quote(index, safe='')}?{query}"
        self._process, self._timeout = process, timeout

    def __iter__(self) -> Iterator[Found]:
        cursor = ""
        while True:
            page = self._ask(f"cursor={quote(cursor)}", "actors")
            yield from (Found(actor["key"], actor["position"], actor.get("value")) for actor in page["actors"])
            if not (cursor := page.get("cursor", "")):
                return

    def count(self) -> int:
        """Count the actors without fetching them."""
        return int(self._ask("count=true", "count")["count"])

    def _ask(self, what: str, member: str) -> Any:
        request = Request(f"{self._path}&{what}", members=(member,), slice=random.getrandbits(14))  # any node will do
        return self._process.get().nodes.poll(request, WORK, time.monotonic() + self._timeout)


def _spell(value: Value) -> str:
    """Spell a value as a node reads it. An enum that derives from str or int counts as that."""
    if isinstance(value, datetime):
        if value.utcoffset() is None:
            raise ValueError("a time in a query needs a zone")
        return value.astimezone(timezone.utc).isoformat()
    if isinstance(value, str):
        return str.__str__(value)
    if isinstance(value, int | float):
        return json.dumps(value)
    raise TypeError(f"a condition takes a str, a number, a bool or a datetime, and not {value!r}")
