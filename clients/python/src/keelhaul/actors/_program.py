"""Takes steps and makes calls. docs/internals/worker-protocol.md in Keelhaul's source describes the lines."""

from __future__ import annotations

import time
import traceback
from collections.abc import Callable, Iterable, MutableSequence
from functools import partial
from pathlib import Path
from typing import Any

from pydantic import ValidationError
from pydantic_core import from_json, to_json

from ._actor import Actor, Handler, spell
from ._codec import Unsaveable, explain
from ._errors import DeclarationError, NotSent, NotYet, Refusal, Refuse, TimedOut, Unanswered
from ._messages import MICROSECOND, Answer, Message, Service
from ._pipes import Pipes
from ._turn import GiveUp, Turn

PROTOCOL = 2

# A frame ends early after so long, or with so many bytes of answers. The node sends the rest again.
FRAME_SECONDS, FRAME_BYTES = 0.02, 1 << 20
# No turn may write nearly so much.
LONGEST_ANSWER = 48 << 20

PASSED_OVER = b"-"
_NO_OCCASION: dict[str, Any] = {}


class Program:
    """Keeps nothing between frames."""

    def __init__(self, parts: Iterable[Actor[Any] | Service[Any, Any]]) -> None:
        parts = list(parts)
        self.actors = [part for part in parts if isinstance(part, Actor)]
        self.services = [part for part in parts if isinstance(part, Service)]
        if len(self.actors) + len(self.services) != len(parts):
            raise DeclarationError("only an Actor or a Service can be served")
        self.handlers = [(actor, handler) for actor in self.actors for handler in actor._handlers]
        self.last_failure: BaseException | None = None
        """Is kept only if ``keeps_failures``, since a traceback holds on to all that its handler had."""
        self.keeps_failures = False

    def hello(self, stubs: Iterable[Message[Any]]) -> dict[str, Any]:
        manifest = {
            "types": [_describe(actor) for actor in self.actors],
            "services": [_describe_service(service) for service in self.services],
            "stubs": [
                {"type": s.actor, "name": s.name, "message": s._body.schema}
                | ({"reply": s._reply.schema} if s._reply else {})
                for s in stubs
            ],
        }
        return {"protocol": PROTOCOL, "manifest": manifest}

    def take_steps(self, frame: bytes, noted: MutableSequence[int] | memoryview, pipes: Pipes) -> bytes:
        """Answers the first few steps of a frame. It keeps the number of the one that it is taking in ``noted``."""
        frame_number = frame[:4]
        answers = [frame_number]
        left: _Left | None = None
        end, size = time.monotonic() + FRAME_SECONDS, 0
        for number, line in enumerate(frame[4:-1].split(b"\n"), 1):
            noted[0] = number
            try:
                if line[0] == 116:  # t
                    answer, left = self._turn(line, left, partial(pipes.ask, frame_number, number))
                else:
                    answer, left = self._inspect(line), None
                if len(answer) > LONGEST_ANSWER:
                    raise Unsaveable(f"the turn would write {len(answer)} bytes: move what grows into a collection")
            except (Exception, SystemExit) as error:
                answer, left = self.failure(error), None
            pipes.check()  # while the step is noted, so that the node knows whose fault it is
            answers.append(b"%d\t%b\n" % (number, answer))
            size += len(answer)
            if size > FRAME_BYTES or time.monotonic() > end:
                break
        noted[0] = 0
        return b"".join(answers)

    def _turn(self, line: bytes, left: _Left | None, ask: Callable[[bytes], bytes]) -> tuple[bytes, _Left | None]:
        _, number, now, position, key, body, text, version, told = line.split(b"\t")
        actor, handler = self.handlers[int(number)]
        state: Any = None
        indexed = b""
        if not text:  # it is chained
            if left is None:
                return PASSED_OVER, None
            text, version, state, indexed = left
        occasion = from_json(told) if told else _NO_OCCASION
        is_own = handler.result is not None or "due_us" in occasion  # a sequel's note, or a timer
        try:
            message = handler.body.load(body) if is_own else handler.body.receive(body)
        except ValidationError as error:
            return _verdict(b"B", explain(error)), None
        if state is None:
            present, state = _load(actor, text, version)
            indexed = _indexed_before(actor, present) if actor._indexes and version != b"0" else b""
        t = Turn(state, actor.name, key, now, position, occasion, ask)
        answer = None if handler.result is None else _answer(handler, occasion)
        try:
            try:
                reply = handler.run(t, message) if answer is None else handler.run(t, message, answer)
            finally:
                t._close()
        except (GiveUp, Exception) as error:
            if t._gave_up:
                return PASSED_OVER, None
            if isinstance(error, Refuse):
                return _verdict(b"R", str(error)), (text, version, None, b"")
            if isinstance(error, NotYet):
                return _verdict(b"N", str(error)), None
            raise
        if t._gave_up:
            return PASSED_OVER, None
        if handler.reply is not None:
            reply = handler.reply.dump(reply)[0]
        elif reply is None:
            reply = b""
        else:
            raise Unsaveable(f"the handler returned a {type(reply).__name__}, and its annotation says None")
        effects = b"[%b]" % b",".join(t._effects) if t._effects else b""
        if t._ends():
            return b".\t\t%b\t%b\t%b\t" % (reply, effects, indexed), None
        text, state = actor._state.dump(t.state)
        after = _indexed(actor, text) if actor._indexes else b""
        return b".\t%b\t%b\t%b\t%b\t%b" % (text, reply, effects, indexed, after), (text, _PRESENT, state, after)

    def _inspect(self, line: bytes) -> bytes:
        _, number, _, _, _, which, text, version, _ = line.split(b"\t")
        actor = self.actors[int(number)]
        present, state = _load(actor, text, version)
        if not which:
            return b".\t%b\t\t\t\t" % actor._state.dump(state)[0]
        return b".\t\t\t\t\t%b" % _indexed(actor, present, which)

    def begin_call(self, request: bytes) -> tuple[Callable[[str, Any], Any], str, Any, Service[Any, Any]]:
        number, key, body = request.split(b"\t")
        service = self.services[int(number)]
        assert service._provider is not None  # the manifest has seen to that
        try:
            return service._provider.attempt, key.decode(), service._request.receive(body), service
        except ValidationError as error:
            raise _BadRequest(explain(error)) from error

    def call_failure(self, error: BaseException) -> bytes:
        for cls, verdict in ((Refuse, b"R"), (NotSent, b"U"), (_BadRequest, b"B")):
            if isinstance(error, cls):
                return _verdict(verdict, str(error))
        return self.failure(error)

    def failure(self, error: BaseException) -> bytes:
        """The sender gets one line. The log gets the exception's class and its stack, which quote no value."""
        if self.keeps_failures:
            self.last_failure = error
        log = type(error).__name__
        try:
            text = explain(error) if isinstance(error, ValidationError) else str(error)
        except Exception:
            text = ""
        text = text.partition("\n")[0].partition("Traceback (most recent call last)")[0]
        if isinstance(error, Unsaveable):
            log = text.partition(":")[0]
        else:
            text = f"{log}: {text}" if text else log
        frames = [f for f in traceback.extract_tb(error.__traceback__) if Path(f.filename).parent != _OURS]
        return _verdict(b"F", text, log=log, stack="".join(traceback.format_list(frames[-20:])))


class _BadRequest(Exception):
    pass


# What a step leaves to the next: the state's JSON and its version, and perhaps the state itself with its values in
# indexes.
_Left = tuple[bytes, bytes, Any, bytes]
_PRESENT = b"-1"
_OURS = Path(__file__).parent


def _verdict(letter: bytes, text: str, **more: str) -> bytes:
    parts = {"text": text[:65536], **more}
    return b"%b\t%b" % (letter, to_json({name: part.encode(errors="replace").decode() for name, part in parts.items()}))


def _load(actor: Actor[Any], text: bytes, version: bytes) -> tuple[bytes, Any]:
    """Returns a stored state in the present version, as JSON and as a value."""
    if actor._earlier and 0 < int(version) <= len(actor._earlier):
        codec, upgrade = actor._earlier[int(version) - 1]
        return actor._state.dump(upgrade(codec.load(text)))
    return text, actor._state.load(text)


def _indexed(actor: Actor[Any], text: bytes, which: bytes = b"*") -> bytes:
    """``which`` is an index's number, or * for all. Each has its own copy of the state, since sort() changes a list."""
    values = [
        spell(index.value(actor._state.copy(text)), index.kind) if which in (b"*", b"%d" % i) else None
        for i, index in enumerate(actor._indexes)
    ]
    return to_json(values)


def _indexed_before(actor: Actor[Any], text: bytes) -> bytes:
    """Is empty for a state that an index cannot take, which may be older than it. So a turn can still mend that."""
    try:
        return _indexed(actor, text)
    except Exception:
        return b""


def _answer(handler: Handler, occasion: dict[str, Any]) -> Answer[Any]:
    assert handler.result is not None
    if "refused" in occasion:
        return Answer(None, Refusal(occasion["refused"]))
    if "unanswered" in occasion:
        return Answer(None, Unanswered(**occasion["unanswered"]))
    if "timed_out" in occasion:
        return Answer(None, TimedOut("no answer came in time"))
    return Answer(handler.result.receive(occasion["reply"].encode()), None)


def _describe(actor: Actor[Any]) -> dict[str, Any]:
    return {
        "name": actor.name,
        "feed": actor.feed,
        "states": [codec.schema for codec, _ in actor._earlier] + [actor._state.schema],
        "handlers": [
            {"name": h.name, "message": h.body.schema, "internal": h.internal, "forget_id": h.forget_id}
            | {role: codec.schema for role, codec in (("reply", h.reply), ("result", h.result)) if codec}
            for h in actor._handlers
        ],
        "collections": [{"name": c.name, "value": c._value.schema} for c in actor._collections],
        "indexes": [{"name": x.name, "version": x.version, "kind": x.kind} for x in actor._indexes],
    }


def _describe_service(service: Service[Any, Any]) -> dict[str, Any]:
    if service._provider is None:
        raise DeclarationError(f"the service {service.name!r} has no provider: decorate one with its provide()")
    return {
        "name": service.name,
        "request": service._request.schema,
        "reply": service._reply.schema,
        "concurrency": service._provider.concurrency,
        "timeout_us": service._provider.timeout // MICROSECOND,
    }
