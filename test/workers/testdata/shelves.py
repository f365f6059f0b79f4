"""Actors whose items have their own keys in them, and whose reads can be interrupted at any line of the library."""

import sys
from pathlib import Path
from types import FrameType
from typing import Any

from keelhaul import actors as kh
from pydantic import BaseModel

LIBRARY = str(Path(kh.__file__).parent)


class Shelf(BaseModel):
    owner: str = ""


class Look(BaseModel):
    line: int


class Seen(BaseModel):
    interrupted: bool
    items: list[str | None]


shelf = kh.Actor("shelf", Shelf)
items = shelf.collection("items", str)


@shelf.on("look")
def look(t: kh.Turn[Shelf], m: Look) -> Seen:
    left = m.line

    def trace(frame: FrameType, event: str, _: object) -> Any:
        nonlocal left
        if event == "line":
            left -= 1
            if left == 0:
                raise TimeoutError  # as a signal's handler would
        return trace if frame.f_code.co_filename.startswith(LIBRARY) else None

    t.state.owner = t.key
    for name in "ab":
        items.put(t, name, f"{t.key}/{name}")
    interrupted = False
    sys.settrace(trace)
    try:
        items.get(t, "a")
    except TimeoutError:
        interrupted = True
    sys.settrace(None)
    return Seen(interrupted=interrupted, items=[items.get(t, "b"), items.get(t, "a")])


kh.serve(shelf)
