"""Lets the sends that wait for one actor travel with the one whose turn it is.

They go in its batch, each after the one before. A node holds each behind all that are ahead of it in that batch, even if
some are repeats. A rider whose id is then spent has its answer. Any other keeps its place in the line, in doubt if
need be, and is sent again in its own turn.
"""

import json
import math
import time
from typing import Any

from ._exchange import Request

MAX_RIDERS, RIDERS_BYTES = 499, 256 << 10
CHAIN_TIME = 0.1  # seconds that a chain's turns should take at most, since all else in its batch waits for them
TRIP_TIME = 0.5  # seconds that the whole may take, if it grows by more than the least
LEAST_GROWTH, MAX_GROWTH = 2, 8  # of a chain whose turns have taken little time
REST = 4  # times as long as a chain took to break, messages go one at a time


class Reach:
    """How many messages a line's next chain may have. It is one until an answer has shown how quick the actor is."""

    __slots__ = ("_length", "_fastest", "_first_late", "_rests_until")

    def __init__(self) -> None:
        self._length, self._fastest, self._rests_until = 1, math.inf, 0.0
        self._first_late: tuple[int, float] | None = None  # of the latest chains that were late: its length and time

    def riders(self) -> int:
        return 0 if time.monotonic() < self._rests_until else min(self._length - 1, MAX_RIDERS)

    def answered(self, length: int, took: float) -> None:
        self._fastest = min(self._fastest, took)
        if self._first_late:
            late_length, late_took = self._first_late
            # A chain that is half as long and hardly quicker waits for its host, and not for its turns. That needs longer ones.
            if 2 * length <= late_length + 1 and took > 0.75 * late_took:
                self._fastest, length = took, late_length
        # Of a lone message's time, all may be its turn's.
        growth = min(max(TRIP_TIME / max(took, 1e-6), LEAST_GROWTH if length > 1 else 0), MAX_GROWTH)
        headroom = min(CHAIN_TIME / max(took - self._fastest, 1e-6), growth)
        self._first_late = (self._first_late or (length, took)) if headroom < 1 else None
        fits = max(round(length * headroom), 1)
        self._length = fits if headroom < 1 else max(self._length, fits)

    def broke(self, took: float) -> None:
        """Whatever is behind a rejected message waits at the host in vain."""
        self._length, self._rests_until = 1, time.monotonic() + REST * took


class Ride:
    """One attempt's riders, which are in doubt from now on."""

    def __init__(self, head: Request, riders: list[Request]) -> None:
        self.riders, self._was_uncertain = riders, [rider.uncertain for rider in riders]
        self.results: list[Any] = []
        self.entries: list[bytes] = []
        for before, rider in zip([head, *riders], riders):
            rider.time_doubt()
            rider.uncertain = True
            self.entries.append(b'{"after": %b, %b' % (json.dumps(before.id).encode(), rider.entry[1:]))

    def answered(self, results: list[Any]) -> None:
        self.results = results
        for rider, was_uncertain, result in zip(self.riders, self._was_uncertain, results):
            rider.uncertain = was_uncertain or result["status"] in (200, 503)

    def failed(self, uncertain: bool) -> None:
        for rider, was_uncertain in zip(self.riders, self._was_uncertain):
            rider.uncertain = was_uncertain or uncertain
