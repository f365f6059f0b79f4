"""Bounds the calls under way to one host, by how long the cluster says that they wait in its queues.

These are the rules of the Go client's windows. What the cluster cannot take soon waits here,
where it costs the cluster nothing and is not refused.

The cluster cannot see a queue on the way to it. That shows only when attempts are cut off. Then, as in TCP, the
window halves, and for a while grows by one in a round trip, where it would double.
"""

import math
import queue
import threading
import time
from collections import deque
from contextlib import suppress

TARGET = 0.1  # seconds in a node's queue: it is then never idle, and far from refusing
FIRST, LEAST = 32, 4  # requests
STUCK_AFTER = 2 * TARGET  # seconds without an answer, after which one more may go
CAREFUL = 30.0  # seconds after a cut-off
LATELY = 1.0  # seconds
EARLY_RETRIES = 2  # of each call, which go ahead of those that wait


class Window:
    """Lets requests go in the order in which they came, but for a call's first retries.

    Those try other nodes. If the host's own address fails every request, they would otherwise wait for all
    first attempts to fail, a window at a time. Later ones do wait, or stuck actors would keep the window full.
    """

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._size: float = FIRST
        self._under_way, self._careful_until, self._answered = 0, 0.0, -math.inf
        self._waiting: deque[queue.SimpleQueue[None]] = deque()
        self._moved = 0.0  # when a request last got through or was refused, or one more went
        self._newest: queue.SimpleQueue[None] | None = None  # the latest first attempt, while it waits
        self._newest_is_next = False

    def enter(self, deadline: float, failures: int) -> int | None:
        """Wait for room, and return how many are then under way, or None at the deadline.

        The window may be full of requests that hang, and so may the queue. So while none gets through, one more
        goes now and then, by turns the next and the newest. Its answer, if prompt, widens the window.
        """
        with self._lock:
            if not self._waiting and self._under_way + 1 <= self._size:
                return self._admit()
        turn: queue.SimpleQueue[None] = queue.SimpleQueue()
        try:
            with self._lock:
                if not self._waiting:
                    self._moved = time.monotonic()
                if failures == 0:
                    self._newest = turn
                if 0 < failures <= EARLY_RETRIES:
                    self._waiting.appendleft(turn)
                else:
                    self._waiting.append(turn)
            while True:
                with self._lock:
                    now, wake = time.monotonic(), deadline
                    stuck = now >= self._moved + STUCK_AFTER
                    if stuck and self._newest_is_next:
                        self._promote_newest()
                    if self._waiting[0] is turn:
                        if stuck:
                            self._moved, self._newest_is_next = now, not self._newest_is_next
                        if stuck or self._under_way + 1 <= self._size:
                            self._stop_waiting(turn)
                            return self._admit()
                        wake = min(wake, self._moved + STUCK_AFTER)
                    if now >= deadline:
                        self._stop_waiting(turn)
                        return None
                with suppress(queue.Empty):
                    turn.get(timeout=min(wake - now, threading.TIMEOUT_MAX))
        except BaseException:
            with self._lock:
                self._stop_waiting(turn)
            raise

    def _stop_waiting(self, turn: "queue.SimpleQueue[None]") -> None:
        with suppress(ValueError):
            self._waiting.remove(turn)
        if self._newest is turn:
            self._newest = None
        self._wake()

    def leave(self, under_way: int, waited: float | None) -> None:
        """End a request, given what `enter` returned and its wait in the queues, if it has told of that.

        The new size is reckoned from what was under way then, so one round trip's answers do not compound.
        """
        with self._lock:
            self._under_way -= 1
            if waited is not None:
                self._moved = time.monotonic()
                if waited < math.inf:
                    self._answered = self._moved
                most = self._size + 1 / self._size if self._moved < self._careful_until else math.inf
                fits = max(min(int(under_way * TARGET / min(max(waited, TARGET / 2), 2 * TARGET)), most), LEAST)
                self._size = min(self._size, fits) if waited > TARGET else max(self._size, fits)
            self._wake()

    def cut_off(self, under_way: int) -> None:
        """End a request that has had no answer in its time.

        If no other has had one lately, the link is cut, and not narrow.
        """
        with self._lock:
            if narrow := time.monotonic() <= self._answered + LATELY:
                self._careful_until = time.monotonic() + CAREFUL
        self.leave(under_way, math.inf if narrow else None)

    def _admit(self) -> int:
        self._under_way += 1
        return self._under_way

    def _promote_newest(self) -> None:
        if self._newest:
            self._waiting.remove(self._newest)
            self._waiting.appendleft(self._newest)
            self._newest = None
            self._wake()

    def _wake(self) -> None:
        if self._waiting:
            self._waiting[0].put(None)
