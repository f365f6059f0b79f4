"""Keeps each actor's messages in order, by having one in flight at a time.

That is not enough once a caller has stopped waiting. A paused node may hold a copy of the message, and apply
it after its successors when it wakes. So a message in doubt stays at the head of its actor's line, and the
next send to that actor settles it first. A rejection does not settle it: the delayed copy may meet another
token, program or state than the attempt that was rejected.
"""

import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from typing import Any

from ._errors import Blocked, Problem, Unavailable
from ._exchange import Request
from ._nodes import Nodes

FINAL = {"refused", "id_reused"}  # these speak for every attempt with the id, and not only for the last


@dataclass
class _Line:
    lock: threading.Lock = field(default_factory=threading.Lock)
    senders: int = 0
    doubt: Request | None = None


class Lines:
    """The lines of the actors that have a message on its way or in doubt."""

    def __init__(self, nodes: Nodes) -> None:
        self._nodes = nodes
        # An actor's entry is under one of these. Many threads would queue for a single lock.
        self._locks = [threading.Lock() for _ in range(64)]
        self._lines: dict[str, _Line] = {}

    def send(self, actor: str, request: Request, deadline: float) -> Any:
        """Send in turn. After an error, `request.uncertain` says whether it may be applied all the same."""
        with self._line(actor, deadline) as line:
            if doubt := line.doubt:
                if (doubt.path, doubt.headers, doubt.body) == (request.path, request.headers, request.body):
                    request.uncertain = True  # the caller is settling it
                else:
                    try:
                        self._settle(line, doubt, deadline)
                    except Problem as problem:
                        if problem.code == "unauthenticated":  # this message would have got the same
                            raise
                        if line.doubt:
                            raise Blocked(doubt.id, problem) from problem
            return self._settle(line, request, deadline)

    def forget(self, actor: str, id: str, deadline: float) -> None:
        """Drop the message in doubt, if it has this id."""
        with self._line(actor, deadline) as line:
            if line.doubt and line.doubt.id == id:
                line.doubt = None

    def _settle(self, line: _Line, request: Request, deadline: float) -> Any:
        try:
            ack = self._nodes.document(request, deadline)
            request.uncertain = False
            return ack
        except Problem as problem:
            if problem.code in FINAL:
                request.uncertain = False
            raise
        finally:  # on KeyboardInterrupt too
            line.doubt = request if request.uncertain else None

    @contextmanager
    def _line(self, actor: str, deadline: float) -> Iterator[_Line]:
        lock = self._locks[hash(actor) % len(self._locks)]
        with lock:
            line = self._lines.setdefault(actor, _Line())
            line.senders += 1
        try:
            if not line.lock.acquire(timeout=min(max(deadline - time.monotonic(), 0), threading.TIMEOUT_MAX)):
                raise Unavailable("the time ran out behind earlier messages to this actor")
            try:
                yield line
            finally:
                line.lock.release()
        finally:
            with lock:
                line.senders -= 1
                if line.senders == 0 and line.doubt is None:
                    del self._lines[actor]
