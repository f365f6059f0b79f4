"""Gets a request answered by one node or another."""

import json
import math
import random
import ssl
import threading
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from http.client import HTTPConnection, HTTPException, HTTPResponse, HTTPSConnection
from typing import Any, TypeVar
from urllib.parse import urlsplit

from ._errors import Problem, Unavailable, problem_of
from ._window import Window

FIRST_PAUSE, LONGEST_PAUSE, LONGEST_RETRY_AFTER = 0.025, 1.0, 60  # seconds
MAX_HANDLER_FAILURES = 3  # or a message that always fails would be sent until its time-out
MAX_IDLE_CONNECTIONS = 32  # to each node
RETRYABLE = {"overloaded", "handler_failed", "unavailable", "minority"}
BROKEN = (OSError, HTTPException, json.JSONDecodeError)  # no answer, or not a node's

_T = TypeVar("_T")


@dataclass
class Request:
    """A request, over all its attempts."""

    path: str
    body: bytes | None = None
    headers: dict[str, bytes] = field(default_factory=dict)
    id: str = ""  # of the message, if it is a send
    uncertain: bool = False  # an attempt may have been applied, or may yet be


class Node:
    """One address, and the connections to it that are kept for the next request."""

    def __init__(self, url: str, tls: ssl.SSLContext) -> None:
        self.url = urlsplit(url)
        if self.url.scheme not in ("http", "https") or not self.url.hostname:
            raise ValueError(f"{url!r} is not a node's address; write it like https://10.0.0.1:7700")
        self._tls = tls
        self._lock = threading.Lock()
        self._idle: list[HTTPConnection] = []

    def connect(self, patience: float) -> HTTPConnection:
        with self._lock:
            connection = self._idle.pop() if self._idle else None
        if connection is not None:
            connection.sock.settimeout(patience)
            return connection
        if self.url.scheme == "https":
            connection = HTTPSConnection(self.url.netloc, timeout=patience, context=self._tls)
        else:
            connection = HTTPConnection(self.url.netloc, timeout=patience)
        connection.connect()
        return connection

    def keep(self, connection: HTTPConnection) -> None:
        with self._lock:
            if connection.sock is not None and len(self._idle) < MAX_IDLE_CONNECTIONS:
                self._idle.append(connection)
                return
        connection.close()

    def close(self) -> None:
        with self._lock:
            while self._idle:
                self._idle.pop().close()


class Nodes:
    """Any node answers for any actor, so we keep to one until it fails us."""

    def __init__(
        self,
        urls: Sequence[str],
        token: Callable[[], str | None],
        tls: ssl.SSLContext,
        attempt_timeout: float,
    ) -> None:
        self._nodes = [Node(url, tls) for url in urls]
        self._current = random.randrange(len(urls))  # so that clients spread out
        self._window = Window()
        self._token, self._attempt_timeout = token, attempt_timeout

    def close(self) -> None:
        for node in self._nodes:
            node.close()

    def document(self, request: Request, deadline: float) -> Any:
        """Return the JSON that answers a request."""

        def attempt(node: Node) -> Any:
            waited: float | None = None
            under_way = self._window.enter(deadline)
            if under_way is None:
                raise Unavailable("the time ran out behind other requests, as the cluster is busy")
            try:
                patience = min(self._attempt_timeout, max(deadline - time.monotonic(), 0.001))
                connection, response = self._open(node, request, patience, patience * 0.75)
                try:
                    document = json.loads(response.read())
                except BaseException:
                    connection.close()
                    raise
                node.keep(connection)
                waited = _number(response, "Keelhaul-Queue-Ms") / 1000
                return document
            except _Rejected as rejected:
                waited = rejected.waited
                raise
            finally:
                self._window.leave(under_way, waited)

        return self._persist(attempt, deadline)

    def stream(self, request: Request, deadline: float) -> tuple[HTTPConnection, HTTPResponse]:
        """Open a stream, whose reads fail if the node misses its heartbeat."""
        beat = max(self._attempt_timeout, 1.0)  # nodes beat no faster
        return self._persist(lambda node: self._open(node, request, 2 * beat, beat), deadline)

    def _persist(self, attempt: Callable[[Node], _T], deadline: float) -> _T:
        longest, handler_failures = FIRST_PAUSE, 0
        while True:
            index, asked = self._current, 0
            try:
                return attempt(self._nodes[index])
            except _Rejected as rejected:
                failure, asked = rejected.failure, rejected.retry_after
            except BROKEN as broken:
                failure = broken
            if isinstance(failure, Problem):
                handler_failures += failure.code == "handler_failed"
                if failure.code not in RETRYABLE or handler_failures == MAX_HANDLER_FAILURES:
                    raise failure
            if not (isinstance(failure, Problem) and failure.code == "overloaded"):
                self._nodes[index].close()  # its other connections are likely to be dead too
            self._current = (index + 1) % len(self._nodes)  # the same for all threads that failed there
            least = max(asked, longest / 2)
            # Callers that were refused together must not return together.
            pause = random.uniform(least, 2 * least)
            if time.monotonic() + pause >= deadline:
                raise Unavailable(
                    f"gave up on {self._nodes[index].url.netloc} and the rest: {failure}"
                ) from failure
            time.sleep(pause)
            longest = min(2 * longest, LONGEST_PAUSE)

    def _open(
        self, node: Node, request: Request, patience: float, answer_within: float
    ) -> tuple[HTTPConnection, HTTPResponse]:
        """Make one attempt. The node is told to answer before our patience ends, so silence means it is lost."""
        headers = {**request.headers, "Keelhaul-Timeout-Ms": b"%d" % max(answer_within * 1000, 1)}
        if token := self._token():
            headers["Authorization"] = b"Bearer " + token.strip().encode()
        connection = node.connect(patience)
        try:
            was_uncertain, request.uncertain = request.uncertain, True
            method = "GET" if request.body is None else "POST"
            connection.request(method, node.url.path.rstrip("/") + request.path, request.body, headers)
            response = connection.getresponse()
            if response.status == 200:
                return connection, response
            rejected = _Rejected(response)
        except BaseException:
            connection.close()
            raise
        node.keep(connection)
        if isinstance(rejected.failure, Problem) and response.status != 503:
            request.uncertain = was_uncertain
        raise rejected


class _Rejected(Exception):
    """An answer other than 200, from a node or from a proxy before it."""

    def __init__(self, response: HTTPResponse) -> None:
        self.failure: Exception
        try:
            self.failure = problem_of(json.loads(response.read()))
        except (ValueError, KeyError, TypeError):
            self.failure = HTTPException(
                f"got {response.status} {response.reason}, and not from a Keelhaul node"
            )
        # One node's 503 is no reason to keep away from the others.
        binding = response.status == 429 or not isinstance(self.failure, Problem)
        self.retry_after = min(_number(response, "Retry-After"), LONGEST_RETRY_AFTER) if binding else 0
        # A refusal counts as the longest of waits. Other failures say nothing of the load.
        self.waited = math.inf if response.status == 429 else None


def _number(response: HTTPResponse, header: str) -> int:
    text = response.getheader(header, "")
    return int(text) if text.isdecimal() else 0
