"""Actors in a unit test: no cluster, no disk and no waiting."""

from __future__ import annotations

import subprocess
from dataclasses import dataclass
from datetime import datetime, timedelta
from typing import Any, TypeVar, overload

from pydantic import TypeAdapter
from pydantic_core import from_json, to_json

from ._actor import Actor, spell
from ._errors import DeclarationError, NotYet, Refusal
from ._messages import MICROSECOND, Message, Question, Service
from ._pipes import CALL, STEPS, WORLD, Pipes
from ._program import Program
from ._turn import Collection

S = TypeVar("S")
M = TypeVar("M")
R = TypeVar("R")
V = TypeVar("V")


class TurnFailed(AssertionError):
    """Something that a node would have to retry, or reject. Its cause is the handler's exception, if there was one."""


@dataclass(frozen=True)
class TurnRecord:
    """One entry of an actor's history."""

    time: datetime
    message: str
    body: str
    """As JSON."""
    sender: str
    """"type/key" if an actor sent it, or "service/name"."""
    timer: str
    refused: str | None = None


@dataclass(frozen=True)
class Parked:
    """Mail or a timer whose handler has failed."""

    to: str
    message: str
    failure: str


class World:
    """A set of actors, and a clock that stands at midnight UTC on 1 January 2000 until it is moved.

    It runs ``keelhaul-node``, which must be on the PATH, so values are stored and judged as on a cluster. Handlers and
    providers run in this process, where mocks and breakpoints work. Each method returns when all that it has set off
    has happened. Use it in a ``with``, or close it.
    """

    def __init__(self, *parts: Actor[Any] | Service[Any, Any]) -> None:
        try:
            self._node = subprocess.Popen(["keelhaul-node", "world"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        except FileNotFoundError:
            raise FileNotFoundError("keelhaul-node is not on the PATH: install its wheel, or build it") from None
        assert self._node.stdin and self._node.stdout
        self._pipes = Pipes(self._node.stdout, self._node.stdin)
        self._program = Program(())
        try:
            self.deploy(*parts)
        except BaseException:
            self.close()
            raise

    def __enter__(self) -> World:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        with self._node:
            self._node.kill()

    def deploy(self, *parts: Actor[Any] | Service[Any, Any]) -> None:
        """Replaces the code and keeps the data, as a release does. Raises DeclarationError if it is refused."""
        program = Program(parts)
        program.keeps_failures = True
        hello, before, self._program = to_json(program.hello(())), self._program, program
        try:
            self._do("deploy", hello)
        except TurnFailed as refused:
            self._program = before
            raise DeclarationError(str(refused)) from None

    @overload
    def send(self, message: Question[M, R], key: str, body: M) -> R: ...  # type: ignore[overload-overlap]
    @overload
    def send(self, message: Message[M], key: str, body: M) -> None: ...

    def send(self, message: Message[Any], key: str, body: Any) -> Any:
        """Has an actor take a message, even an internal one, and returns the reply. Raises Refusal or NotYet."""
        reply = self._do("send", message._body.dump(body)[0], type=message.actor, name=message.name, key=key)
        return message._reply.load(reply.encode()) if message._reply else None

    def send_json(self, actor: Actor[Any], key: str, message: str, body: str) -> Any:
        """Is ``send`` for a body as a client would write it. The reply is plain JSON too."""
        reply = self._do("send_json", to_json(body), type=actor.name, name=message, key=key)
        return from_json(reply) if reply else None

    def read(self, actor: Actor[S], key: str) -> S:
        return actor._state.load(self._do("read", type=actor.name, key=key).encode())

    def items(self, collection: Collection[Any, V], key: str) -> dict[str, V]:
        items = self._do("items", type=collection.actor, name=collection.name, key=key)
        return {name: collection._value.load(value.encode()) for name, value in items}

    def find(self, actor: Actor[Any], index: str, **where: Any) -> list[str]:
        """Returns the keys with some values in an index. The conditions are eq, gt, gte, lt, lte and prefix."""
        kinds = {x.name: x.kind for x in actor._indexes}
        if index not in kinds:
            raise LookupError(f"{actor.name!r} has no index {index!r}")
        conditions = {name: spell(value, kinds[index]) for name, value in where.items() if value is not None}
        return list(self._do("find", type=actor.name, name=index, where=conditions))

    def history(self, actor: Actor[Any], key: str) -> list[TurnRecord]:
        return TypeAdapter(list[TurnRecord]).validate_python(self._do("history", type=actor.name, key=key))

    def timers(self, actor: Actor[Any], key: str) -> dict[str, datetime]:
        """Returns when each of an actor's timers is due."""
        return TypeAdapter(dict[str, datetime]).validate_python(self._do("timers", type=actor.name, key=key))

    @property
    def now(self) -> datetime:
        return TypeAdapter(datetime).validate_python(self._do("now"))

    def advance(self, time: timedelta) -> None:
        """Moves the clock on, and stops at each timer's due time to fire it."""
        self._do("advance", microseconds=time // MICROSECOND)

    def outage(self, time: timedelta) -> None:
        """Moves the clock on while nothing runs, and then fires what is overdue."""
        self._do("outage", microseconds=time // MICROSECOND)

    def delay(self, actor: Actor[Any], key: str) -> None:
        """Holds back what other actors send to one, until ``deliver``. Use it to have a question time out."""
        self._do("delay", type=actor.name, key=key)

    def deliver(self, actor: Actor[Any], key: str) -> None:
        self._do("deliver", type=actor.name, key=key)

    def allow_parking(self) -> None:
        """Has mail or a timer that fails be parked, as on a node, and not raise TurnFailed. A deploy retries it."""
        self._do("allow_parking")

    def parked(self) -> list[Parked]:
        return [Parked(**entry) for entry in self._do("parked")]

    def _do(self, verb: str, body: bytes = b"null", **fields: Any) -> Any:
        self._program.last_failure = None
        self._pipes.send(WORLD, b'%b,"body":%b}' % (to_json({"do": verb, **fields})[:-1], body))
        try:
            result = from_json(self._serve_until_result())
        except BaseException:  # such as Ctrl-C in a handler, after which the two sides are out of step
            self.close()
            raise
        if "refused" in result:
            raise Refusal(result["refused"])
        if "not_yet" in result:
            raise NotYet(result["not_yet"])
        if "failed" in result:
            raise TurnFailed(result["failed"]) from self._program.last_failure
        return result.get("value")

    def _serve_until_result(self) -> bytes:
        while True:
            kind, content = self._pipes.receive()
            if kind == STEPS:
                self._pipes.send(STEPS, self._program.take_steps(content, [0], self._pipes))
            elif kind == CALL:
                self._pipes.send(CALL, content[:4] + self._call(content[4:]))
            else:
                return content

    def _call(self, request: bytes) -> bytes:
        import asyncio
        from concurrent.futures import ThreadPoolExecutor

        from ._calls import attempt

        with ThreadPoolExecutor(1) as thread:  # the test may have an event loop of its own
            return thread.submit(asyncio.run, attempt(self._program, request, threads=None)).result()
