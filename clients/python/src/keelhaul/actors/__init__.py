"""Durable actors in Python. They need pydantic. Run the file with ``keelhaul-node dev app.py``.

from pydantic import BaseModel
from keelhaul import actors as kh

class Door(BaseModel):
    open: bool = False

class Close(BaseModel):
    pass

door = kh.Actor("door", Door)

@door.on("close")
def close(t: kh.Turn[Door], m: Close) -> None:
    t.state.open = False

kh.serve(door)

A handler may run for a message that then has no turn, such as a duplicate, and more than once for one that has.
So it must act on the world only through its turn, and must not wait. For all else it calls a service.
"""

from ._actor import Actor
from ._codec import Dropped
from ._errors import DeclarationError, NotSent, NotYet, Refusal, Refuse, TimedOut, Unanswered
from ._messages import Answer, Message, Question, Sequel, Service, Then
from ._serve import serve
from ._turn import Collection, Turn
from ._world import Parked, TurnFailed, TurnRecord, World

__all__ = [
    "Actor",
    "Answer",
    "Collection",
    "DeclarationError",
    "Dropped",
    "Message",
    "NotSent",
    "NotYet",
    "Parked",
    "Question",
    "Refusal",
    "Refuse",
    "Sequel",
    "Service",
    "Then",
    "TimedOut",
    "Turn",
    "TurnFailed",
    "TurnRecord",
    "Unanswered",
    "World",
    "serve",
]
