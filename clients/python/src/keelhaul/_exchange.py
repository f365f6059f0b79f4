"""One attempt at one node."""

import hashlib
import itertools
import json
import math
import os
import socket
import ssl
import threading
import time
import uuid
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from http.client import HTTPException, HTTPResponse
from typing import TYPE_CHECKING, Any, NamedTuple, cast
from urllib.parse import urlsplit

from ._connection import Connection
from ._distance import Distance
from ._documents import parse
from ._errors import Problem, verdict_of
from ._identity import HEADER, HISTORY, Identity
from ._lookout import Lookout

if TYPE_CHECKING:
    from ._chain import Ride

ANSWER_WITHIN = 0.75  # of our patience. A node is told so, and then silence means that it is lost.
LONGEST_RETRY_AFTER = 60  # seconds
LONGEST_IDLE = 30  # seconds, well short of when a node hangs up
MAX_IDLE_CONNECTIONS = 32  # to each node
LONGEST_DISTANCE = 15.0  # seconds, for which a silent node's answer is awaited in the background
# One node's word on where a watch starts would do, so the other questions are spare. Each takes a connection, and a crowd
# of watches would use up every node's. So beyond so many at a node they wait, but briefly, as a late start skips turns.
MAX_SPARE_ASKS, SPARE_ASK_WAIT = 256, 1.0
STANDING = "/v1/cluster?brief=true"
BROKEN = (OSError, HTTPException, json.JSONDecodeError, UnicodeDecodeError)  # no answer, or not a node's

CODES = "Keelhaul-Codes"  # without it, a node keeps the newer codes from a client that gives an echo
ECHO = "Keelhaul-Echo"  # drawn for each attempt, and repeated by the node
ACK = ("position", "token", "duplicate", "reply")
MAX_INTERIM_ANSWERS = 32

ATTEMPT = "Keelhaul-Attempt"
DOUBT = "Keelhaul-Doubt-Seconds"
_names: dict[int, str] = {}  # by process
_secrets: dict[int, bytes] = {}  # likewise
_numbers, _ids = itertools.count(1), itertools.count()
if hasattr(os, "register_at_fork"):  # a process may have the pid of an ancestor
    os.register_at_fork(after_in_child=_names.clear)
    os.register_at_fork(after_in_child=_secrets.clear)


def next_attempt() -> bytes:
    """Number a request, so that a node can tell a delayed copy of a message from one that is sent anew."""
    name = _names.get(os.getpid()) or _names.setdefault(os.getpid(), uuid.uuid4().hex)
    return b"%b %d" % (name.encode(), next(_numbers))


def draw_id() -> str:
    """Return a random UUID. To ask the system for each would give up the GIL, and a busy process is slow to get it back."""
    secret = _secrets.get(os.getpid()) or _secrets.setdefault(os.getpid(), os.urandom(32))
    return str(uuid.UUID(bytes=hashlib.blake2b(b"%d" % next(_ids), key=secret, digest_size=16).digest(), version=4))


Moment = tuple[float, float]  # by the monotonic and the wall clock


def moment() -> Moment:
    return time.monotonic(), time.time()


@dataclass
class Request:
    """A request, over all its attempts."""

    path: str
    body: bytes | None = None
    headers: dict[str, bytes] = field(default_factory=dict)
    members: tuple[str, ...] = ()  # that a node's 200 always has, and a proxy's page would not
    slice: int = 0  # of the actor
    deadline: float = math.inf  # of its call, by the monotonic clock
    id: str = ""  # of the message, if it is a send
    entry: bytes = b""  # that send, as a batch would hold it
    uncertain: bool = False  # an attempt may have been applied, or may yet be
    undeniable: bool = False  # "not applied" may be untrue anyway, as when it repeats an id that is unsettled
    settle: bool = False  # it goes alone, and if it gets no turn the cluster is to bar its earlier attempts
    abandoned: bool = False  # its caller has gone, so it is sent only to end the doubt
    began: Moment | None = None  # the attempt that left it in doubt
    repeats: Moment | None = None  # since when an earlier call with its id may have been applied
    doubts: tuple[int, ...] = ()  # for how many seconds each of its sends has been in doubt, at the present attempt
    attempts: list[bytes] = field(default_factory=list)  # that have carried it, as `next_attempt` named them
    watched: bool = False  # its answer is due at once, and its attempt ends if another node takes over
    board: "Callable[[], Ride | None] | None" = None  # takes along the sends that wait behind it

    def took(self, number: object) -> bool:
        """Whether the attempt that a node says took the turn was one of this call's."""
        return any(attempt.split()[1].decode() == str(number) for attempt in self.attempts)

    def time_doubt(self) -> None:
        """Call before each attempt at a send. One clock stands still while a machine sleeps; the other may go back."""
        now = moment()
        if not self.uncertain:
            self.began = now
        since = self.repeats or self.began or now
        self.doubts = (int(max(now[0] - since[0], now[1] - since[1])),)


class Answer(NamedTuple):
    """A 200, with what its headers say of the node's load, in seconds."""

    document: Any
    waited: float
    retry_after: float
    hosting: str = ""  # the shards that the node says it hosts


class Rejected(Exception):
    """An answer other than 200, from a node or from a proxy before it."""

    def __init__(self, status: int, failure: Exception, retry_after: float) -> None:
        self.status, self.failure = status, failure
        self.uncertain = status == 503 or not isinstance(failure, Problem)
        # One node's 503 is no reason to keep away from the others.
        self.retry_after = retry_after if status == 429 or not isinstance(failure, Problem) else 0


class Stranger(Rejected):
    """An answer from a node of another cluster, which has applied nothing."""

    def __init__(self, problem: Problem, final: bool) -> None:
        super().__init__(problem.status, problem, 0)
        if not final:  # only the address is at fault
            self.failure = HTTPException(str(problem))


class _FinalResponse(HTTPResponse):
    """Reads on past interim answers, such as 103 Early Hints. The base class knows only 100."""

    def __init__(self, sock: socket.socket, *args: Any, **kwargs: Any) -> None:
        super().__init__(sock, *args, **kwargs)
        self.sock = sock  # the connection lets go of it if this answer is its last

    def begin(self) -> None:
        for _ in range(MAX_INTERIM_ANSWERS):
            super().begin()
            if self.status >= 200:
                return
            self.headers = None  # type: ignore[assignment]  # or it would not begin again
        raise HTTPException("got nothing but interim answers")


class Node:
    """One address, and the connections to it that are kept for the next request."""

    def __init__(
        self,
        url: str,
        tls: Callable[[], ssl.SSLContext],
        token: Callable[[], str | None],
        identity: Identity | None = None,
        distance: Distance | None = None,
    ) -> None:
        self._address, self.identity = url, identity or Identity([url])
        self.url = urlsplit(url)
        self.ever_lost, self._dials = False, itertools.count(1)
        if self.url.scheme not in ("http", "https") or not self.url.hostname:
            raise ValueError(f"{url!r} is not a node's address; write it like https://10.0.0.1:7700")
        self.max_idle = MAX_IDLE_CONNECTIONS
        self._tls, self._token = tls, token
        self._lock = threading.Lock()
        self._idle: list[Connection] = []
        self._last_used = 0.0
        self.spare_asks = threading.Semaphore(MAX_SPARE_ASKS)
        self.lookout = Lookout()
        self._distance = distance or Distance()
        self._measuring = threading.Lock()

    def fetch(self, request: Request, patience: float, answer_within: float | None = None) -> Answer:
        """Make one attempt, and read all of its answer."""
        connection, response = self.open(request, patience, answer_within or patience * ANSWER_WITHIN)
        try:
            document = parse(response.read())
            if not has_members(document, request.members):
                raise HTTPException("got 200, and not from a Keelhaul node")
        except BaseException:
            connection.close()
            raise
        self.keep(connection)
        waited = _number(response, "Keelhaul-Queue-Ms") / 1000
        return Answer(document, waited, _retry_after(response), response.getheader("Keelhaul-Hosting", ""))

    def open(
        self, request: Request, patience: float, answer_within: float
    ) -> tuple[Connection, HTTPResponse]:
        """Make one attempt, as far as the headers of a 200. The time that it takes to reach a far node is not silence."""
        began = time.monotonic()

        def with_distance() -> float:
            distance = min(self._distance.seconds, LONGEST_DISTANCE)
            return max(patience, min(patience + distance, request.deadline - began))

        try:
            connection, response = self._open(request, with_distance(), answer_within)
        except TimeoutError:
            with suppress(RuntimeError):  # no thread can start while the interpreter exits
                if request.path != STANDING and not self._measuring.locked():  # every probe may hang
                    threading.Thread(target=self._measure, name="keelhaul-distance", daemon=True).start()
            raise
        self._distance.answered(began)
        with suppress(OSError):  # the connection has ended with its answer
            response.sock.settimeout(with_distance())  # a stream would keep a distance that this answer has corrected
        return connection, response

    def _measure(self) -> None:
        """Find out whether a silent node is only far. No call waits for this, so a paused one is left as soon as ever.

        If that wakes and answers late, its next answer corrects the distance.
        """
        if not self._measuring.acquire(blocking=False):
            return
        began = time.monotonic()
        with suppress(Exception):
            connection, response = self._open(Request(STANDING), LONGEST_DISTANCE, LONGEST_DISTANCE)
            self._distance.measured(began)
            response.close()
            connection.close()
        self._measuring.release()

    def _open(self, request: Request, patience: float, answer_within: float) -> tuple[Connection, _FinalResponse]:
        headers = {**request.headers, "Keelhaul-Timeout-Ms": b"%d" % max(answer_within * 1000, 1)}
        headers[ECHO] = (echo := os.urandom(8).hex()).encode()
        headers[CODES] = b"id_unverified, not_yet"
        if "%" in (path := request.path.partition("?")[0]):  # so that the node can tell if a proxy has changed it
            headers["Keelhaul-Path"] = path.encode()
        if request.body is None:
            headers["Cache-Control"] = b"no-cache"  # nodes of earlier releases do not say no-store
        if request.id:
            request.attempts.append(next_attempt())
            headers[ATTEMPT] = request.attempts[-1] + (b" settle" if request.settle else b"")
        if any(request.doubts):
            headers[DOUBT] = ",".join(map(str, request.doubts)).encode()
        if token := self._token():
            headers["Authorization"] = b"Bearer " + token.strip().encode()
        if cluster := self.identity.cluster:
            headers[HEADER] = cluster.encode()
        if history := self.identity.history():
            headers[HISTORY] = headers["Keelhaul-History"] = history.encode()  # nodes of earlier releases heed only the second
        connection = self._connection(patience)
        try:
            if request.watched:
                self.lookout.join(connection)
            if connection.sock is None:
                connection.connect()
            was_uncertain, request.uncertain = request.uncertain, True
            method = "GET" if request.body is None else "POST"
            connection.request(method, self.url.path.rstrip("/") + request.path, request.body, headers)
            response = cast(_FinalResponse, connection.getresponse())
            self.lookout.leave(connection, True)
            # Nodes of earlier releases give no echo, and a proxy may drop it.
            if response.getheader(ECHO, echo) != echo:
                raise HTTPException("got the answer to another request, as from a cache or a faulty proxy")
            self._check_cluster(response)
            if response.status == 200:
                self.identity.history(response.getheader(HISTORY))
                return connection, response
            failure = _failure(response)
            if isinstance(failure, Problem) and failure.code == "wrong_cluster" and not response.getheader(HISTORY):
                rejected: Rejected = Stranger(failure, self.identity.replaced(self._address))
            else:
                rejected = Rejected(response.status, failure, _retry_after(response))
        except BaseException:
            self.lookout.leave(connection, False)
            connection.close()
            raise
        if isinstance(failure, Problem):
            self.keep(connection)
        else:  # the true answer may still be on its way, and would be taken for that to the next request
            connection.close()
        settled = isinstance(failure, Problem) and failure.settled
        request.uncertain = was_uncertain and not settled or rejected.uncertain
        raise rejected

    def close(self) -> None:
        with self._lock:
            while self._idle:
                self._idle.pop().close()

    def _check_cluster(self, response: HTTPResponse) -> None:
        """Fail if another cluster has served a request that left before ours was known.

        A node that is failing does not decide which is ours.
        """
        cluster = response.getheader(HEADER)
        if cluster and response.status != 421 and (response.status < 500 or self.identity.cluster):
            if not self.identity.heard(cluster):
                raise HTTPException(f"cluster {cluster} answered, and this client is of {self.identity.cluster}")

    def _connection(self, patience: float) -> Connection:
        """Return one that is idle, or one that is yet to connect."""
        if time.monotonic() > self._last_used + LONGEST_IDLE:
            self.close()
        while connection := self._take_idle():
            if _is_quiet(connection):
                connection.sock.settimeout(patience)
                return connection
            connection.close()
        # A paused node's kernel still connects, and would win every dial if all began with the name's first address.
        first_address = next(self._dials) if self.ever_lost else 0
        connection = Connection(self.url.netloc, self._tls() if self.url.scheme == "https" else None, first_address)
        connection.timeout, connection.response_class = patience, _FinalResponse
        return connection

    def _take_idle(self) -> Connection | None:
        with self._lock:
            return self._idle.pop() if self._idle else None

    def keep(self, connection: Connection) -> None:
        """Leave a connection whose answer has been read to the next request."""
        with self._lock:
            self._last_used = time.monotonic()
            if connection.sock is not None and len(self._idle) < self.max_idle:
                self._idle.append(connection)
                return
        connection.close()


def _is_quiet(connection: Connection) -> bool:
    """Say whether an idle connection has been neither closed nor written to. A message sent on such a one is in doubt."""
    try:
        connection.sock.settimeout(0)
        connection.sock.recv(1)
    except OSError as error:
        return isinstance(error, (BlockingIOError, ssl.SSLWantReadError))
    return False


def has_members(document: Any, members: tuple[str, ...]) -> bool:
    return isinstance(document, dict) and all(member in document for member in members)


def _failure(response: HTTPResponse) -> Exception:
    with suppress(ValueError):
        if problem := verdict_of(response.status, json.loads(response.read())):
            return problem
    return HTTPException(f"got {response.status} {response.reason}, and not from a Keelhaul node")


def _retry_after(response: HTTPResponse) -> float:
    return min(_number(response, "Keelhaul-Retry-Ms") / 1000 or _number(response, "Retry-After"), LONGEST_RETRY_AFTER)


def _number(response: HTTPResponse, header: str) -> int:
    text = response.getheader(header, "")
    return int(text) if text.isdecimal() else 0
