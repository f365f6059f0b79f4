"""What a handler can do."""

from __future__ import annotations

from collections.abc import Callable
from datetime import datetime, timedelta, timezone
from threading import RLock
from typing import Any, Generic, TypeVar

from pydantic_core import from_json, to_json

from ._codec import Codec
from ._messages import MICROSECOND, Message, Question, Service, Then

S = TypeVar("S")
M = TypeVar("M")
Q = TypeVar("Q")
R = TypeVar("R")
V = TypeVar("V")

EPOCH = datetime(1970, 1, 1, tzinfo=timezone.utc)

_END, _ERASE = b'{"do":"end"}', b'{"do":"erase"}'
_CHANGES = (b'{"do":"put"', b'{"do":"delete"')
_OVER = "the turn is over: a handler must wait for the threads that use it"


class GiveUp(BaseException):
    """Ends a step whose query the node has not answered. The node knows why."""


def _micros(time: datetime) -> int:
    if time.utcoffset() is None:
        raise ValueError("a due time needs a time zone")
    return (time - EPOCH) // MICROSECOND


class Turn(Generic[S]):
    """One actor's handling of one message. All that it does is saved together, or not at all."""

    __slots__ = (
        "state", "_type", "_key", "_now", "_position", "_occasion", "_ask",
        "_effects", "_told", "_gave_up", "_over", "_lock",
    )  # fmt: skip

    state: S
    """The handler's own copy, to change or to replace."""

    def __init__(
        self, state: S, actor: str, key: bytes, now: bytes, position: bytes, occasion: dict[str, Any],
        ask: Callable[[bytes], bytes],
    ) -> None:  # fmt: skip
        self.state = state
        self._type, self._key, self._now, self._position = actor, key, now, position
        self._occasion, self._ask = occasion, ask
        self._effects: list[bytes] = []
        self._told: int | None = None  # how many of the effects the last query that was answered knew of
        self._gave_up = self._over = False
        self._lock = RLock()  # a handler's threads may all use its turn

    @property
    def key(self) -> str:
        key: str = from_json(self._key)
        return key

    @property
    def position(self) -> int:
        """The turn's number in the actor's history, from 1."""
        return int(self._position)

    @property
    def now(self) -> datetime:
        """The node's clock just before the turn, in UTC."""
        return EPOCH + int(self._now) * MICROSECOND

    @property
    def due(self) -> datetime | None:
        """When this turn's timer was due, or None if it is no timer's."""
        return EPOCH + int(self._occasion.get("due_us", 0)) * MICROSECOND if self.beats else None

    @property
    def beats(self) -> int:
        """How many of a timer's due times this turn stands for: 1, unless one that repeats is late. Charge by this."""
        return int(self._occasion.get("beats", 0))

    @property
    def after_loss(self) -> bool:
        """Whether the cluster has had a restore or a recovery, so that a call may repeat one whose turn was lost."""
        return bool(self._occasion.get("after_loss"))

    def send(self, message: Message[M], key: str, body: M) -> None:
        """Sends a message once the turn is saved. It is applied once, after all that this actor sent there before."""
        text = message._body.dump(body)[0]
        self._add(b'{"do":"send",%b,"key":%b,"body":%b}' % (message._address, _text(key), text))

    def ask(self, question: Question[M, R], key: str, body: M, *, timeout: timedelta, then: Then[R]) -> None:
        """Sends a question, and does not wait. One later turn is the sequel's, with the answer or a time-out."""
        due = int(self._now) + timeout // MICROSECOND
        self._add(
            b'{"do":"ask",%b,"key":%b,"body":%b,"due_us":%d,%b}'
            % (question._address, _text(key), question._body.dump(body)[0], _clamped(due), self._own(then))
        )

    def call(
        self,
        service: Service[Q, R],
        request: Q,
        *,
        then: Then[R],
        name: str | None = None,
        globally: bool = False,
        independent: bool = False,
        deadline: timedelta | None = None,
        attempts: int = 0,
        first_wait: timedelta = timedelta(0),
        longest_wait: timedelta = timedelta(0),
    ) -> None:
        """Has a request made once the turn is saved, until the service replies or refuses. Then the sequel has a turn.

        Give a ``name``, such as "invoice/812", to a call that must not happen twice: one name is one call for the
        actor's life, or with ``globally`` one key for all actors. A ``deadline`` or a number of ``attempts`` ends it
        unanswered. Between attempts the wait doubles from ``first_wait`` to ``longest_wait``: 0.2 s to 10 s.
        ``independent`` says that no earlier call's answer bears on this one, which matters after a restore.
        """
        options = {
            "do": "call",
            "name": service.name,
            "call_name": name,
            "global": globally,
            "independent": independent,
            "deadline_us": None if deadline is None else _clamped(deadline // MICROSECOND),
            "attempts": attempts,
            "first_wait_us": _clamped(first_wait // MICROSECOND),
            "longest_wait_us": _clamped(longest_wait // MICROSECOND),
        }
        body = service._request.dump(request)[0]
        self._add(b'%b,"body":%b,%b}' % (to_json(options)[:-1], body, self._own(then)))

    def cancel_call(self, service: Service[Any, Any], name: str, *, globally: bool = False) -> None:
        """Withdraws the pending call of that name. An attempt that is under way runs to its end."""
        self._add(
            to_json({"do": "cancel_call", "name": service.name, "call_name": name, "global": globally})
        )

    def set_timer(
        self, name: str, when: datetime | timedelta, message: Message[M], body: M, *, every: timedelta | None = None
    ) -> None:
        """Has one of the actor's own messages delivered to it, at or after a time. It replaces one of that name.

        With ``every`` it is due again at each interval, until it is cancelled or replaced.
        """
        if message.actor != self._type:
            raise TypeError(f"a timer of {self._type!r} cannot have a message of {message.actor!r}")
        due = _micros(when) if isinstance(when, datetime) else int(self._now) + when // MICROSECOND
        repeat = b"" if every is None else b',"every_us":%d' % _clamped(every // MICROSECOND)
        self._add(
            b'{"do":"timer","name":%b,%b,"body":%b,"due_us":%d%b}'
            % (_text(name), message._address, message._body.dump(body)[0], _clamped(due), repeat)
        )

    def cancel_timer(self, name: str) -> None:
        self._add(b'{"do":"cancel_timer","name":%b}' % _text(name))

    def end(self) -> None:
        """Frees the actor's state, collections and timers. It still knows the ids that it has applied."""
        self._add(_END)

    def erase(self) -> None:
        """Ends the actor, and takes the bodies and replies of all its turns out of its history and off the disks."""
        self._add(_ERASE)

    def _own(self, then: Then[Any]) -> bytes:
        if then._actor != self._type:
            raise TypeError(f"an actor of {self._type!r} cannot have a sequel of {then._actor!r}")
        return then._json

    # A handler may catch an exception that came at any line of these. So each changes the turn in one stroke.

    def _add(self, effect: bytes) -> None:
        with self._lock:
            if self._over:
                raise RuntimeError(_OVER)
            self._effects.append(effect)

    def _query(self, query: bytes) -> bytes:
        with self._lock:
            if self._over:
                raise RuntimeError(_OVER)
            first, known = b"true" if self._told is None else b"false", len(self._effects)
            changes = b",".join([effect for effect in self._effects[self._told :] if effect.startswith(_CHANGES)])
            result = b"" if self._gave_up else self._ask(b'{%b,"first":%b,"changes":[%b]}' % (query, first, changes))
            if not result:
                self._gave_up = True
                raise GiveUp
            self._told = known
            return result

    def _close(self) -> None:
        """Refuses all further use, and waits for a read that some thread has under way."""
        self._over = True
        with self._lock:
            pass

    def _ends(self) -> bool:
        return _END in self._effects or _ERASE in self._effects


def _text(value: str) -> bytes:
    if not isinstance(value, str):
        raise TypeError(f"a key or a name is a str, not {type(value).__name__}")
    return to_json(value)


def _clamped(micros: int) -> int:
    return max(-(2**62), min(micros, 2**62))


class Collection(Generic[S, V]):
    """Items that each actor keeps beside its state, ordered by key. A turn pays only for those that it touches.

    Changes are part of the turn, which sees them at once. Each read is a round trip to the node.
    """

    def __init__(self, actor: str, name: str, value: type[V]) -> None:
        self.actor, self.name = actor, name
        self._value: Codec[V] = Codec(value, f"a value of the collection {name!r}")

    def get(self, t: Turn[S], key: str) -> V | None:
        """Returns a copy: to change it, put it back."""
        result = t._query(self._about(t, b"get", key))
        return self._value.load(result[1:]) if result != b"-" else None

    def put(self, t: Turn[S], key: str, value: V) -> None:
        t._add(b'{%b,"body":%b}' % (self._about(t, b"put", key), self._value.dump(value)[0]))

    def delete(self, t: Turn[S], key: str) -> None:
        t._add(b"{%b}" % self._about(t, b"delete", key))

    def count(self, t: Turn[S]) -> int:
        return int(t._query(self._about(t, b"len", "")))

    def scan(self, t: Turn[S], start: str = "", *, limit: int) -> list[tuple[str, V]]:
        """Returns up to ``limit`` items, at most 1,000, from the key ``start`` or the first after it."""
        items: list[tuple[str, V]] = []
        while True:
            query = b'%b,"limit":%d' % (self._about(t, b"scan", start), _clamped(limit - len(items)))
            more, *lines = t._query(query).split(b"\n")
            for line in lines:
                key, value = line.split(b"\t")
                items.append((from_json(key), self._value.load(value)))
            if more != b"+":
                return items
            start = items[-1][0] + "\0"

    def _about(self, t: Turn[S], verb: bytes, key: str) -> bytes:
        if t._type != self.actor:
            raise TypeError(f"the collection {self.name!r} is of {self.actor!r}, not of {t._type!r}")
        return b'"do":"%b","name":%b,"key":%b' % (verb, to_json(self.name), _text(key))
