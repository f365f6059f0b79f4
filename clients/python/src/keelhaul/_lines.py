"""Keeps each actor's messages in order, by having one in flight at a time.

That is not enough once a caller has stopped waiting. A paused node may hold a copy of the message, and apply
it after its successors when it wakes. So a message in doubt stays at the head of its actor's line, and the
next send to that actor settles it first. A rejection does not settle it: the delayed copy may meet another
token, program or state than the attempt that was rejected. Only where the handler fails does the cluster
bar that copy, if it is asked to.

The id of a message with ForgetID expires, and a repeat would then be applied again. So each attempt says how old
its doubt is. The cluster answers "expired" if that is too old, and the message is then given up. The age belongs
to the id: a call that repeats it takes the age over, even once the first call is settled or given up.

A webhook's call may have to ask a node before it knows its actor. It does that in a line for the whole type, which
the type's other messages pass through for as long as it exists.
"""

import queue
import threading
import time
from collections import Counter, OrderedDict, deque
from collections.abc import Callable, Collection
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Any

from ._errors import Blocked, Problem, Unavailable
from ._exchange import Moment, Request, moment
from ._nodes import Nodes

# These speak for every attempt with the id, and not only for the last.
FINAL = {"refused", "id_reused", "id_unverified"}
MAX_DOUBT_STARTS = 1 << 16

Joined = Callable[[], None]  # says that a message has its place in its actor's line


class _DoubtStarts:
    """Since when each message is in doubt, until a caller is told how it ended. Only the latest doubts are kept."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._starts: OrderedDict[tuple[str, str], Moment] = OrderedDict()
        self._expired = set[tuple[str, str]]()  # those of them that can never be settled

    def share(self, actor: str, request: Request) -> None:
        if start := self._starts.get((actor, request.id)):
            request.repeats = min(start, request.repeats or start)

    def note(self, actor: str, request: Request, expired: bool) -> None:
        if start := request.repeats or request.began:
            with self._lock:
                self._starts.setdefault((actor, request.id), start)
                self._starts.move_to_end((actor, request.id))
                if expired:
                    self._expired.add((actor, request.id))
                if len(self._starts) > MAX_DOUBT_STARTS:
                    self._expired.discard(self._starts.popitem(last=False)[0])

    def end(self, actor: str, request: Request) -> None:
        if (actor, request.id) in self._starts:
            with self._lock:
                self._starts.pop((actor, request.id), None)
                self._expired.discard((actor, request.id))

    def free(self, actor: str, id: str) -> None:
        """Let an id that has got "expired" be used for a new message."""
        with self._lock:
            if (actor, id) in self._expired:
                self._expired.remove((actor, id))
                del self._starts[actor, id]


@dataclass
class _Line:
    # The callers, in the order in which they came; the first has the line. A lock would let a late one barge in.
    turns: "deque[queue.SimpleQueue[None]]" = field(default_factory=deque)
    ids: Counter[str] = field(default_factory=Counter)  # of their messages
    doubt: Request | None = None
    kept: set[str] = field(default_factory=set)  # those ids of which a repeat has left with Unknown


class Lines:
    """The lines of the actors that have a message on its way or in doubt."""

    def __init__(self, nodes: Nodes) -> None:
        self._nodes = nodes
        # An actor's entry is under one of these. Many threads would queue for a single lock.
        self._locks = [threading.Lock() for _ in range(64)]
        self._lines: dict[str, _Line] = {}
        self._starts = _DoubtStarts()

    def arrive(
        self,
        type: str,
        deadline: float,
        use: Callable[[Joined], Any],
        request: Request | None = None,
        meanwhile: Callable[[], Any] | None = None,
    ) -> Any:
        """Run `use` while a type's later messages wait, until it calls its argument. `meanwhile` does not wait for earlier ones."""
        return self._in_turn(type, deadline, lambda _, leave: use(leave), request, meanwhile)

    def unsettled(self, actor: str, ids: Collection[str]) -> str | None:
        """Return one of the ids that is in doubt or under way."""
        with self._lock(actor):
            if line := self._lines.get(actor):
                return next((id for id in ids if id in line.ids or line.doubt and line.doubt.id == id), None)
        return None

    def send(self, type: str, actor: str, request: Request, deadline: float, joined: Joined | None = None) -> Any:
        """Send in turn. After an error it may be applied all the same, if it is `uncertain` or `undeniable`."""
        if joined or type not in self._lines:
            return self._send(actor, request, deadline, joined)
        arrival = Request(actor, id=f"{actor} {request.id}")

        def send(joined: Joined) -> Any:
            arrival.undeniable = False  # it is for the actor's line to say
            return self._send(actor, request, deadline, joined)

        request.undeniable = self.unsettled(actor, [request.id]) is not None
        try:
            return self.arrive(type, deadline, send, arrival)
        finally:
            request.undeniable |= arrival.undeniable

    def _send(self, actor: str, request: Request, deadline: float, joined: Joined | None) -> Any:
        def send(line: _Line, _: Joined) -> Any:
            if doubt := line.doubt:
                if (doubt.path, doubt.headers, doubt.body) == (request.path, request.headers, request.body):
                    request.uncertain = True  # the caller is settling it
                    request.repeats = doubt.repeats or doubt.began
                else:
                    doubt.abandoned = True
                    try:
                        self._settle(line, doubt, deadline)
                    except Problem as problem:
                        if problem.code == "unauthenticated":  # this message would have got the same
                            raise
                        if line.doubt:
                            raise Blocked(doubt.id, problem) from problem
            self._starts.share(actor, request)
            try:
                ack = self._settle(line, request, deadline)
            except BaseException as error:
                if isinstance(error, Problem) and (error.code in FINAL or error.settled):
                    self._starts.end(actor, request)
                elif request.uncertain or request.undeniable:
                    self._starts.note(actor, request, isinstance(error, Problem) and error.code == "expired")
                raise
            self._starts.end(actor, request)
            return ack

        return self._in_turn(actor, deadline, send, request, joined)

    def forget(self, actor: str, id: str, deadline: float) -> None:
        """Drop the message in doubt, if it has this id."""

        def forget(line: _Line, _: Joined) -> None:
            if line.doubt and line.doubt.id == id:
                line.doubt = None
            self._starts.free(actor, id)

        self._in_turn(actor, deadline, forget)

    def _settle(self, line: _Line, request: Request, deadline: float) -> Any:
        expired = False
        try:
            ack = self._nodes.document(request, deadline)
            request.uncertain, request.undeniable = False, True  # whatever is raised from here on, it is applied
            return ack
        except Problem as problem:
            if problem.code in FINAL:
                request.uncertain = request.undeniable = False
            expired = problem.code == "expired"
            request.undeniable |= expired  # it may be applied, even if not by this call
            raise
        except Unavailable:
            # Whoever is told Unknown may send the next message, and repeat this one later. So it keeps its place.
            request.uncertain |= request.undeniable or request.id in line.kept
            raise
        finally:  # on KeyboardInterrupt too
            line.doubt = request if request.uncertain and not expired else None

    def _lock(self, actor: str) -> threading.Lock:
        return self._locks[hash(actor) % len(self._locks)]

    def _in_turn(
        self,
        actor: str,
        deadline: float,
        use: Callable[[_Line, Joined], Any],
        request: Request | None = None,
        joined: Joined | None = None,
    ) -> Any:
        """Run `use` with the line to itself, and a way to leave it early.

        A context manager could be interrupted before its exit had begun.
        """

        def leave() -> None:
            with lock:
                self._leave(actor, turn, id)

        lock = self._lock(actor)
        turn: queue.SimpleQueue[None] = queue.SimpleQueue()  # a Condition may be interrupted as it takes the lock again
        id = request.id if request else ""
        try:
            with lock:
                line = self._lines.setdefault(actor, _Line())
                line.turns.append(turn)
                line.ids[id] += 1
                if request:
                    doubt = line.doubt
                    request.undeniable = line.ids[id] > 1 or doubt is not None and doubt.id == id
                    request.repeats = moment() if request.undeniable else None
                    self._starts.share(actor, request)
            if joined:
                joined()
            while line.turns[0] is not turn:
                if (left := deadline - time.monotonic()) <= 0:
                    if request and request.undeniable:
                        line.kept.add(id)
                    raise Unavailable("the time ran out behind earlier messages")
                with suppress(queue.Empty):
                    turn.get(timeout=min(left, threading.TIMEOUT_MAX))
            return use(line, leave)
        finally:
            try:
                leave()
            except BaseException:  # from a signal's handler; the line would stay taken for good
                leave()
                raise

    def _leave(self, actor: str, turn: "queue.SimpleQueue[None]", id: str) -> None:
        line = self._lines.get(actor)
        if line is None:
            return
        if turn in line.turns:  # unless it was interrupted on its way in, or on its first way out
            line.turns.remove(turn)
            line.ids[id] -= 1
            if line.ids[id] <= 0:
                del line.ids[id]
                line.kept.discard(id)
        if line.turns:
            line.turns[0].put(None)
        elif line.doubt is None:
            del self._lines[actor]
