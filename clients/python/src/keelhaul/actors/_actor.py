"""An actor type's declaration."""

from __future__ import annotations

import inspect
import math
import types
from collections.abc import Callable
from dataclasses import dataclass
from datetime import datetime, timezone
from enum import Enum
from typing import Any, Generic, Literal, Protocol, TypeVar, Union, get_args, get_origin, get_type_hints, overload

from ._codec import Codec
from ._errors import DeclarationError
from ._messages import Answer, Message, Question, Sequel, stubs
from ._turn import Collection, Turn

S = TypeVar("S")
M = TypeVar("M")
R = TypeVar("R")
V = TypeVar("V")
Old = TypeVar("Old")
Indexed = TypeVar("Indexed", bound="str | int | float | datetime | Enum | None")


class _Registers(Protocol[S]):
    @overload
    def __call__(self, handler: Callable[[Turn[S], M], None], /) -> Message[M]: ...  # type: ignore[overload-overlap]
    @overload
    def __call__(self, handler: Callable[[Turn[S], M], R], /) -> Question[M, R]: ...


@dataclass(frozen=True)
class Handler:
    name: str
    run: Callable[..., Any]
    body: Codec[Any]
    reply: Codec[Any] | None = None
    result: Codec[Any] | None = None
    internal: bool = True
    forget_id: bool = False


@dataclass(frozen=True)
class Index:
    name: str
    version: int
    kind: str
    value: Callable[[Any], Any]


class Actor(Generic[S]):
    """An actor type. Its state is a pydantic model or a dataclass, whose fields all have defaults.

    Its name and those of its messages are in URLs and on the disk, and must not change once data is stored.
    With ``feed``, other programs can follow all its turns.
    """

    def __init__(self, name: str, state: type[S], *, feed: bool = False) -> None:
        self.name, self.feed = name, feed
        self._state: Codec[S] = Codec(state, f"the state of {name!r}")
        self._earlier: list[tuple[Codec[Any], Callable[[Any], S]]] = []
        self._handlers: list[Handler] = []
        self._collections: list[Collection[S, Any]] = []
        self._indexes: list[Index] = []

    def on(self, name: str, *, internal: bool = False, forget_id: bool = False) -> _Registers[S]:
        """Decorates a handler, whose annotations give the types of its message and its reply.

        It raises ``Refuse`` to consume the message and change nothing, or ``NotYet``. Any other exception fails the
        turn, and the message can be tried again. Only actors and timers can send an ``internal`` message.
        With ``forget_id``, a client's id is remembered only for the cluster's retention, and not for the actor's life.
        """

        def register(handler: Callable[[Turn[S], Any], Any]) -> Any:
            (_, body), reply = _signature(handler, "t: Turn[State], m: Message")
            message: Message[Any]
            if reply is type(None):
                message = Message(self.name, name, body)
            else:
                message = Question(self.name, name, body, reply)
            stubs.remove(message)
            self._handlers.append(Handler(name, handler, message._body, message._reply, None, internal, forget_id))
            return message

        return register

    def on_answer(self, name: str) -> Callable[[Callable[[Turn[S], M, Answer[R]], None]], Sequel[M, R]]:
        """Decorates a sequel: the handler that gets what has come of a question or a call."""

        def register(handler: Callable[[Turn[S], M, Answer[R]], None]) -> Sequel[M, R]:
            (_, body, answer), reply = _signature(handler, "t: Turn[State], m: Message, answer: Answer[Reply]")
            if get_origin(answer) is not Answer or reply is not type(None):
                raise DeclarationError(f"the sequel {name!r} must take an Answer[Reply], and return None")
            notes: Codec[M] = Codec(body, f"{self.name}'s sequel {name!r}")
            result: Codec[R] = Codec(get_args(answer)[0], f"the answer to {self.name}'s {name!r}")
            self._handlers.append(Handler(name, handler, notes, result=result))
            return Sequel(self.name, name, notes)

        return register

    def collection(self, name: str, value: type[V]) -> Collection[S, V]:
        """Gives each actor of the type a collection, which is the place for whatever grows."""
        held: Collection[S, V] = Collection(self.name, name, value)
        self._collections.append(held)
        return held

    def index(self, name: str, *, version: int = 1) -> Callable[[Callable[[S], Indexed]], Callable[[S], Indexed]]:
        """Decorates a function of the state, by whose value clients can find actors. None leaves an actor out.

        It must depend on the state alone. Raise the version whenever it would give some state another value.
        """

        def register(value: Callable[[S], Indexed]) -> Callable[[S], Indexed]:
            kind = _kind_of(_signature(value, "state: State")[1])
            if kind is None:
                raise DeclarationError(f"the index {name!r} must return a str, int, float, bool or datetime, or None")
            self._indexes.append(Index(name, version, kind, value))
            return value

        return register

    def migrate(self, version: int) -> Callable[[Callable[[Old], S]], Callable[[Old], S]]:
        """Decorates the function that makes the present state of one that was stored at an earlier version.

        A type starts at version 1, and is at the one after its last migration. The function's parameter has the
        model as it was then. Keep every migration, since an actor may have slept through any number of releases.
        """

        def register(upgrade: Callable[[Old], S]) -> Callable[[Old], S]:
            if version != len(self._earlier) + 1:
                raise DeclarationError(
                    f"{self.name!r} needs migrate({len(self._earlier) + 1}) next: give one for each version, in order"
                )
            (old,), _ = _signature(upgrade, "old: OldState")
            self._earlier.append((Codec(old, f"the state of {self.name!r} at version {version}"), upgrade))
            return upgrade

        return register


def _signature(function: Callable[..., Any], form: str) -> tuple[list[Any], Any]:
    """Returns the annotations of the parameters, and that of the result."""
    name = getattr(function, "__qualname__", "a function")
    if inspect.iscoroutinefunction(function) or inspect.isgeneratorfunction(function):
        raise DeclarationError(f"{name} must be a plain function, since a turn does not wait: use ask or call")
    try:
        hints = get_type_hints(function, include_extras=True)
    except NameError as error:
        raise DeclarationError(f"the types of {name} must be defined before it, in its module: {error}") from None
    parameters = list(inspect.signature(function).parameters)
    if len(parameters) != form.count(":") or not all(p in hints for p in [*parameters, "return"]):
        raise DeclarationError(f"{name} must take ({form}), with annotations for those and for what it returns")
    return [hints[p] for p in parameters], hints["return"]


_KINDS: list[tuple[type, str]] = [
    (bool, "boolean"),
    (str, "text"),
    (int, "integer"),
    (float, "number"),
    (datetime, "time"),
]


def _kind_of(annotation: Any) -> str | None:
    origin, parts = get_origin(annotation), get_args(annotation)
    if origin in (Union, types.UnionType):
        cases = [part for part in parts if part is not type(None)]
    elif origin is Literal:
        cases = [type(part) for part in parts if part is not None]
    elif isinstance(annotation, type) and issubclass(annotation, Enum):
        cases = [type(member.value) for member in annotation]
    else:
        return next(
            (kind for cls, kind in _KINDS if isinstance(annotation, type) and issubclass(annotation, cls)), None
        )
    kinds = {_kind_of(case) for case in cases}
    return kinds.pop() if len(kinds) == 1 else None


def spell(value: Any, kind: str) -> str | None:
    """Gives a value of an index as a query would."""
    if isinstance(value, Enum):
        value = value.value
    if value is None or kind == "text" and isinstance(value, str):
        return value
    if kind == "boolean" and isinstance(value, bool):
        return "true" if value else "false"
    if kind == "integer" and isinstance(value, int):
        return str(int(value))
    if kind == "number" and isinstance(value, (int, float)):
        return None if math.isnan(value) else repr(float(value))
    if kind == "time" and isinstance(value, datetime) and value.utcoffset() is not None:
        return value.astimezone(timezone.utc).isoformat()
    raise TypeError(f"an index of kind {kind} cannot have a {type(value).__name__}; a datetime needs a time zone")
