"""Keeps each actor's messages in order, by having one in flight at a time, or one chain of them (see _chain).

That is not enough once a caller has stopped waiting. A paused node may hold a copy of the message, and apply
it after its successors when it wakes. So a message in doubt stays at the head of its actor's line, and the
next send to that actor settles it first. A rejection does not settle it: the delayed copy may meet another
token, program or state than the attempt that was rejected. Only where the handler fails or the body does not fit
does the cluster bar that copy, if it is asked to.

The id of a message with ForgetID expires, and a repeat would then be applied again. So each attempt says how old
its doubt is. The cluster answers "expired" if that is too old, and the message is then given up. The age belongs
to the id: a call that repeats it takes the age over, even once the first call is settled or given up.

A webhook's call may have to ask a node before it knows its actor. It does that in a line for the whole type, which
the type's other messages pass through for as long as it exists.

Whoever is told Unknown may send the next message, and repeat this one later. So a repeat that gives up before its own
attempt leaves its message in its place, in either kind of line, and the calls behind it take that along.
"""

import queue
import threading
import time
from collections import Counter, OrderedDict, deque
from collections.abc import Callable, Collection
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from itertools import count, islice
from typing import Any, NamedTuple

from ._chain import RIDERS_BYTES, Reach, Ride
from ._errors import Blocked, Problem, Unavailable, problem_of
from ._exchange import Moment, Request, moment
from ._nodes import Nodes

# These speak for every attempt with the id, and not only for the last.
FINAL = {"refused", "id_reused", "id_unverified"}
# These judge the message, and not who sent it, or where to. Only they take away the place of one that has got Unknown.
VERDICTS = FINAL | {
    "invalid",
    "too_large",
    "unknown_type",
    "unknown_message",
    "not_found",
    "not_yet",
    "handler_failed",
    "conflict",
    "expired",
}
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


@dataclass(eq=False)
class Arrival:
    """A message on its way to its actor's line."""

    name: tuple[object, ...]  # the same for equal calls
    keep: Callable[[float], None]  # takes it there without its caller, by a deadline
    # All that it may have. Until a webhook knows its pointers, that is any text of its body.
    actors: Callable[[], set[str]] = set
    ids: Callable[[], set[str]] = set
    id: str = ""  # tells equal calls apart, in case they are two messages

    def repeats(self, other: "Arrival") -> bool:
        return (self.name, self.id) == (other.name, other.id)

    def may_be(self, other: "Arrival") -> bool:
        return not self.actors().isdisjoint(other.actors()) and not self.ids().isdisjoint(other.ids())


class _Kept(NamedTuple):
    place: int
    request: Request


class _Turn:
    """A caller's place in a line."""

    __slots__ = ("wakes", "id", "rider", "result", "released")

    def __init__(self, id: str, rider: Request | None) -> None:
        self.wakes: queue.SimpleQueue[None] = queue.SimpleQueue()  # a Condition may be interrupted as it takes the lock again
        self.id = id
        self.rider = rider  # its message, for as long as an earlier one may take that along
        self.result: Any = None  # if one has, and the id is spent
        self.released = False  # that one's caller has then taken it out of the line, and passes the line on


@dataclass
class _Line:
    # The callers, in the order in which they came; the first has the line. A lock would let a late one barge in.
    turns: deque[_Turn] = field(default_factory=deque)
    places: "count[int]" = field(default_factory=count)
    ids: Counter[str] = field(default_factory=Counter)  # of their messages
    reach: Reach = field(default_factory=Reach)
    doubt: Request | None = None
    kept: dict[str, _Kept] = field(default_factory=dict)  # by id, the messages that were left here with Unknown
    # A type's line has these instead: the arrivals that have callers, and by their places those that were left.
    arriving: set[Arrival] = field(default_factory=set)
    left: dict[int, Arrival] = field(default_factory=dict)

    def has(self, id: str) -> bool:
        return id in self.ids or id in self.kept or self.doubt is not None and self.doubt.id == id

    def is_first(self, turn: _Turn) -> bool:
        try:
            return self.turns[0] is turn
        except IndexError:  # it has just been released
            return False

    def remove(self, turn: _Turn) -> None:
        if turn in self.turns:  # unless it was interrupted on its way in, or on its first way out
            self.turns.remove(turn)
            self.ids[turn.id] -= 1
            if self.ids[turn.id] <= 0:
                del self.ids[turn.id]

    def keep(self, place: int, request: Request) -> None:
        request.undeniable = True
        if not self.doubt or self.doubt.id != request.id:
            earlier = self.kept.get(request.id, _Kept(place, request))
            self.kept[request.id] = earlier._replace(place=min(place, earlier.place))


class Lines:
    """The lines of the actors that have a message on its way or in doubt."""

    def __init__(self, nodes: Nodes) -> None:
        self._nodes = nodes
        # An actor's entry is under one of these. Many threads would queue for a single lock.
        self._locks = [threading.Lock() for _ in range(64)]
        self._lines: dict[str, _Line] = {}
        self._starts = _DoubtStarts()
        self._latest: dict[str, object] = {}

    def begin(self, type: str) -> Callable[[], bool]:
        """Note a call. The result says whether it is still its type's latest, so that nothing can have passed it."""
        call = self._latest[type] = object()
        return lambda: self._latest[type] is call

    def arrive(
        self,
        type: str,
        arrival: Arrival,
        deadline: float,
        use: Callable[[Joined], Any],
        doubted: Callable[[bool], bool],
        prepare: Callable[[], None] = lambda: None,
        early: bool = False,
    ) -> Any:
        """Run `use` while a type's later messages wait, until it calls its argument.

        `prepare` runs before that, and if `early`, also while earlier messages have the line.
        If it fails before `use`, `doubted` hears whether another arrival may be the same message, and says whether this one stays.
        """
        used = False

        def entered(line: _Line) -> None:
            with self._lock(type):
                line.arriving.add(arrival)
            if early:
                prepare()

        def in_turn(line: _Line, place: int, leave: Joined) -> Any:
            nonlocal used
            prepare()
            with self._lock(type):
                earlier = sorted(before for before in line.left if before < place)
            for before in earlier:
                line.left[before].keep(deadline)
                with self._lock(type):
                    del line.left[before]
            used = True
            try:
                return use(leave)
            finally:
                with self._lock(type):
                    line.arriving.discard(arrival)

        def gave_up(line: _Line, place: int) -> None:
            if used:
                return
            with self._lock(type):
                others = [*line.arriving - {arrival}, *line.left.values()]
            stays = doubted(any(map(arrival.may_be, others)))
            with self._lock(type):
                line.arriving.discard(arrival)
                if stays and not any(at < place and arrival.repeats(other) for at, other in line.left.items()):
                    line.left[place] = arrival

        return self._in_turn(type, deadline, in_turn, None, entered, gave_up)

    def unsettled(self, actor: str, ids: Collection[str]) -> str | None:
        """Return one of the ids that is in doubt or under way."""
        with self._lock(actor):
            line = self._lines.get(actor)
            return next(filter(line.has, ids), None) if line else None

    def keep(self, actor: str, request: Request) -> None:
        """Put a message that has no caller at the end of its actor's line."""
        self._starts.share(actor, request)
        with self._lock(actor):
            line = self._lines.setdefault(actor, _Line())
            line.keep(next(line.places), request)

    def send(self, type: str, actor: str, request: Request, deadline: float, joined: Joined | None = None) -> Any:
        """Send in turn. After an error it may be applied all the same, if it is `uncertain` or `undeniable`."""
        if joined or type not in self._lines:
            return self._send(actor, request, deadline, joined)
        repeat, came = self.unsettled(actor, [request.id]), moment()

        def doubted(alike: bool) -> bool:
            request.undeniable, request.repeats = alike, came
            if repeat:  # so it has had its place there
                self.keep(actor, request)
            return alike and not repeat

        arrival = Arrival((actor, request.id), lambda _: self.keep(actor, request), lambda: {actor}, lambda: {request.id})
        return self.arrive(type, arrival, deadline, partial(self._send, actor, request, deadline), doubted)

    def _clear_way(self, actor: str, line: _Line, place: int, request: Request, deadline: float) -> None:
        """Settle the messages that were left before a place, up to one that the request repeats."""
        while True:
            with self._lock(actor):
                first = min(line.kept.values(), key=lambda kept: kept.place, default=None)
                if first and first.place < place and not line.doubt:
                    line.doubt = line.kept.pop(first.request.id).request
            if not (doubt := line.doubt):
                return
            if (doubt.path, doubt.headers, doubt.body) == (request.path, request.headers, request.body):
                request.uncertain, request.undeniable = doubt.uncertain, True  # the caller is settling it
                request.repeats = doubt.repeats or doubt.began
                return
            doubt.abandoned = True
            try:
                self._settle(actor, line, doubt, deadline)
            except Problem as problem:
                if problem.code in ("unauthenticated", "wrong_cluster"):  # this message would have got the same
                    raise
                if line.doubt:
                    raise Blocked(doubt.id, problem) from problem

    def _send(self, actor: str, request: Request, deadline: float, joined: Joined | None) -> Any:
        tried = False

        def gave_up(line: _Line, place: int) -> None:
            with self._lock(actor):
                if not tried and (request.uncertain or request.undeniable or request.id in line.kept):
                    line.keep(place, request)
            if not tried and request.uncertain:  # it has been a rider
                self._starts.note(actor, request, False)

        def send(line: _Line, place: int, _: Joined) -> Any:
            nonlocal tried
            self._clear_way(actor, line, place, request, deadline)
            tried = True
            self._starts.share(actor, request)
            try:
                ack = (self._settle if joined else self._lead)(actor, line, request, deadline)
            except BaseException as error:
                if isinstance(error, Problem) and (error.code in FINAL or error.settled):
                    self._starts.end(actor, request)
                elif request.uncertain or request.undeniable:
                    self._starts.note(actor, request, isinstance(error, Problem) and error.code == "expired")
                raise
            self._starts.end(actor, request)
            return ack

        return self._in_turn(actor, deadline, send, request, lambda _: joined and joined(), gave_up, may_ride=not joined)

    def _lead(self, actor: str, line: _Line, request: Request, deadline: float) -> Any:
        """Settle a message, whose first attempt takes along some that wait behind it."""
        turns: list[_Turn] = []
        ride: Ride | None = None

        def board() -> Ride | None:
            nonlocal ride
            request.board = None
            if len(line.turns) == 1:
                return None
            riders, room = [], RIDERS_BYTES
            with self._lock(actor):
                for turn in islice(line.turns, 1, 1 + (0 if line.kept or line.doubt else line.reach.riders())):
                    rider = turn.rider
                    if not rider or rider.undeniable or rider.repeats or len(rider.entry) > room:
                        break
                    room -= len(rider.entry)
                    riders.append(rider)
                    turns.append(turn)
                ride = Ride(request, riders) if riders else None
            return ride

        request.board, began, had_turn = board, time.monotonic(), False
        try:
            ack = self._settle(actor, line, request, deadline)
            had_turn = True
            return ack
        finally:
            request.board = None
            took = time.monotonic() - began
            if ride and self._release(actor, line, turns, ride) < len(turns):
                line.reach.broke(took)
            elif had_turn and len(line.turns) + len(turns) > 1:
                line.reach.answered(1 + len(turns), took)

    def _release(self, actor: str, line: _Line, turns: list[_Turn], ride: Ride) -> int:
        """Let the riders go whose ids are spent, and return how many those are."""
        released = 0
        with self._lock(actor):
            for turn, rider, result in zip(turns, ride.riders, ride.results):
                if result["status"] != 200 and result["code"] not in FINAL:
                    continue
                released += 1
                if turn.rider:  # or else its caller has left, and it is kept
                    rider.uncertain, rider.undeniable = False, result["status"] == 200
                    turn.result = result
                    turn.wakes.put(None)
                    line.remove(turn)
                    turn.released = True
                line.kept.pop(rider.id, None)
        return released

    def forget(self, type: str, actor: str, id: str, deadline: float) -> None:
        """Drop the message in doubt, if it has this id."""

        def forget(line: _Line, *_: object) -> None:
            with self._lock(actor):
                line.kept.pop(id, None)
            if line.doubt and line.doubt.id == id:
                line.doubt = None
            self._starts.free(actor, id)

        if (arriving := self._lines.get(type)) and arriving.left:  # it may be one of those
            self.arrive(type, Arrival((), lambda _: None), deadline, lambda _: None, lambda _: False)
        self._in_turn(actor, deadline, forget)

    def _settle(self, actor: str, line: _Line, request: Request, deadline: float) -> Any:
        expired = False
        try:
            ack = self._nodes.document(request, deadline)
            request.uncertain, request.undeniable = False, True  # whatever is raised from here on, it is applied
            return ack
        except BaseException as error:
            code = error.code if isinstance(error, Problem) else ""
            if code in FINAL:
                request.uncertain = request.undeniable = False
            elif code not in VERDICTS:
                with self._lock(actor):
                    request.uncertain |= request.undeniable or request.id in line.kept
            expired = code == "expired"
            request.undeniable |= expired  # it may be applied, even if not by this call
            raise
        finally:  # on KeyboardInterrupt too
            line.doubt = request if request.uncertain and not expired else None
            if request.id in line.kept:
                with self._lock(actor):
                    del line.kept[request.id]

    def _lock(self, actor: str) -> threading.Lock:
        return self._locks[hash(actor) % len(self._locks)]

    def _in_turn(
        self,
        actor: str,
        deadline: float,
        use: Callable[[_Line, int, Joined], Any],
        request: Request | None = None,
        entered: Callable[[_Line], object] = lambda line: None,
        gave_up: Callable[[_Line, int], None] = lambda line, place: None,
        may_ride: bool = False,
    ) -> Any:
        """Run `use` with the line to itself, its place, and a way to leave it early.

        A context manager could be interrupted before its exit had begun.
        """

        def leave() -> None:
            if not turn.released:
                with lock:
                    self._leave(actor, turn)

        lock = self._lock(actor)
        id = request.id if request else ""
        turn = _Turn(id, None)
        place = None
        try:
            with lock:
                line = self._lines.get(actor) or self._lines.setdefault(actor, _Line())
                repeat = line.has(id)
                line.turns.append(turn)
                line.ids[id] += 1
                place = next(line.places)
                if request:
                    request.undeniable = repeat
                    request.repeats = moment() if repeat else None
                    self._starts.share(actor, request)
                    turn.rider = request if may_ride and request.entry else None
            entered(line)
            while not (turn.result or line.is_first(turn)):  # without the lock, for which a chain's riders would queue
                if (left := deadline - time.monotonic()) <= 0:
                    raise Unavailable("the time ran out behind earlier messages")
                with suppress(queue.Empty):
                    turn.wakes.get(timeout=min(left, threading.TIMEOUT_MAX))
            if not turn.result:
                return use(line, place, leave)
            if turn.result["status"] != 200:
                raise problem_of(turn.result)
            return turn.result
        except BaseException:
            with lock:
                turn.rider = None
            if place is not None and not turn.result:
                gave_up(line, place)
            raise
        finally:
            try:
                leave()
            except BaseException:  # from a signal's handler; the line would stay taken for good
                leave()
                raise

    def _leave(self, actor: str, turn: _Turn) -> None:
        line = self._lines.get(actor)
        if line is None:
            return
        line.remove(turn)
        if line.turns:
            line.turns[0].wakes.put(None)
        elif not (line.doubt or line.kept or line.left):
            del self._lines[actor]
