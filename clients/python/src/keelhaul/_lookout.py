"""Notices that a node has stopped answering, long before its requests time out.

A cluster replaces a silent host in about a quarter of a second. To time out sooner would be a guess, and a costly one
at a node that is only busy. So the silence is only a reason to ask others whether they have taken over.

Requests take no lock here, for the reason that _routes gives. A race costs one of them its full time-out at most.
"""

import threading
import time
from collections.abc import Callable
from contextlib import suppress
from weakref import WeakMethod

from ._connection import Connection

ASK_AFTER = 0.25  # seconds, after which a near and idle host may have been replaced
LEAST_GAP = 0.05


class Lookout:
    """The requests that wait for one node. A thread watches them, and ends when it finds none."""

    def __init__(self) -> None:
        # Is called now and then, for as long as the node is silent. Its owner owns the node too.
        self.lasts: WeakMethod[Callable[[Lookout], None]] | None = None
        self._waiting: dict[Connection, float] = {}  # each with when it left
        self._since = 0.0
        self._took = 0.0  # the latest answer, so that a far or busy node is given longer
        self._watching = threading.Lock()

    def silent(self) -> bool:
        return bool(self._waiting) and self._left() <= 0

    def join(self, connection: Connection) -> None:
        now = time.monotonic()
        if not self._waiting:
            self._since = now
        self._waiting[connection] = now
        if self.lasts and not self._watching.locked():
            with suppress(RuntimeError):  # no thread can start while the interpreter exits
                threading.Thread(target=self._watch, name="keelhaul-lookout", daemon=True).start()

    def leave(self, connection: Connection, answered: bool) -> None:
        left = self._waiting.pop(connection, None)
        if left is not None and answered:
            self._since = time.monotonic()
            self._took = self._since - left

    def recall(self) -> None:
        """End the requests as their time-outs would, unless the node has answered meanwhile."""
        if self.silent():
            for connection in self._waiting.copy():
                connection.interrupt()

    def _left(self) -> float:
        return self._since + ASK_AFTER + 2 * self._took - time.monotonic()

    def _watch(self) -> None:
        if not self._watching.acquire(blocking=False):
            return
        try:
            time.sleep(ASK_AFTER)  # or a lone caller would start a thread for each request
            while self._waiting:
                if self.silent() and self.lasts and (lasts := self.lasts()):
                    lasts(self)
                left = self._left()
                time.sleep(left if left > 0 else max(-left / 4, LEAST_GAP))
        finally:
            self._watching.release()
