"""The names by which a turn reaches other actors, itself and services."""

from __future__ import annotations

from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from datetime import timedelta
from typing import Any, Generic, TypeVar

from pydantic_core import to_json

from ._codec import Codec
from ._errors import DeclarationError, Refusal, TimedOut, Unanswered

M = TypeVar("M")
Q = TypeVar("Q")
R = TypeVar("R")

MICROSECOND = timedelta(microseconds=1)

stubs: list[Message[Any]] = []
"""The messages that have been declared without a handler. The node checks them against their receivers."""


class Message(Generic[M]):
    """A message of an actor type. ``Actor.on`` gives one for each handler.

    Declare one yourself for a type that is written in Go, or whose module you cannot import.
    """

    def __init__(self, actor: str, name: str, body: type[M]) -> None:
        self.actor, self.name = actor, name
        self._body: Codec[M] = Codec(body, f"{actor}'s message {name!r}")
        self._reply: Codec[Any] | None = None
        self._address = b'"type":%b,"message":%b' % (to_json(actor), to_json(name))
        stubs.append(self)


class Question(Message[M], Generic[M, R]):
    """A message that has a reply."""

    def __init__(self, actor: str, name: str, body: type[M], reply: type[R]) -> None:
        replies: Codec[R] = Codec(reply, f"the reply to {actor}'s {name!r}")
        super().__init__(actor, name, body)
        self._reply = replies


class Answer(Generic[R]):
    """What has come of a question or a call."""

    def __init__(self, reply: Any, error: Refusal | TimedOut | Unanswered | None) -> None:
        self._value: R = reply
        self.error = error
        """None if there is a reply."""

    @property
    def reply(self) -> R:
        """Raises ``error`` if there is one, which fails the turn unless it is caught."""
        if self.error is not None:
            raise self.error
        return self._value


@dataclass(frozen=True)
class Then(Generic[R]):
    """A sequel with its message: the turn that is to get an answer of type R."""

    _actor: str
    _json: bytes


class Sequel(Generic[M, R]):
    """A handler of answers. Call it with a message, which holds whatever it needs to remember."""

    def __init__(self, actor: str, name: str, body: Codec[M]) -> None:
        self.actor, self.name, self._body = actor, name, body

    def __call__(self, message: M) -> Then[R]:
        return Then(self.actor, b'"then":%b,"note":%b' % (to_json(self.name), self._body.dump(message)[0]))


class Service(Generic[Q, R]):
    """An operation outside the cluster, which takes a Q and gives an R."""

    def __init__(self, name: str, request: type[Q], reply: type[R]) -> None:
        self.name = name
        self._request: Codec[Q] = Codec(request, f"the request to {name!r}")
        self._reply: Codec[R] = Codec(reply, f"the reply of {name!r}")
        self._provider: Provider | None = None

    def provide(
        self, *, concurrency: int = 64, timeout: timedelta = timedelta(seconds=10)
    ) -> Callable[[Callable[[str, Q], R | Awaitable[R]]], Callable[[str, Q], R | Awaitable[R]]]:
        """Decorates the function that makes one attempt, in place of any before it. It may be async.

        It is given a key, which it must pass on so that the service acts only once, and the request. It returns the
        reply, or raises ``Refuse``. After any other exception the call is tried again, under the same key.
        Each node makes up to ``concurrency`` attempts at once, and cancels one after ``timeout``.
        """
        if concurrency < 1 or timeout <= timedelta(0):
            raise DeclarationError(f"the limits of the service {self.name!r} must be more than zero")

        def register(attempt: Callable[[str, Q], R | Awaitable[R]]) -> Callable[[str, Q], R | Awaitable[R]]:
            self._provider = Provider(attempt, concurrency, timeout)
            return attempt

        return register


@dataclass(frozen=True)
class Provider:
    attempt: Callable[[str, Any], Any]
    concurrency: int
    timeout: timedelta
