"""How far a client is from its cluster."""

import math
import time


class Distance:
    """The time that it takes to reach the nearest node, which each attempt gets on top of its own.

    All nodes share it. With a distance of its own, one that is slow to reach would keep its calls from the others.
    There is no lock: after a race, the next answer or measurement puts it right.
    """

    def __init__(self) -> None:
        self.seconds = 0.0
        self._latest = -math.inf, 0.0  # when a node last answered, and how long that took

    def answered(self, began: float) -> None:
        now = time.monotonic()
        self._latest = now, now - began
        self.seconds = min(self.seconds, now - began)

    def measured(self, began: float) -> None:
        """Take in the late answer of a silent node. Any that has answered meanwhile may show that the cluster is nearer."""
        at, took = self._latest
        self.seconds = min(time.monotonic() - began, took if at >= began else math.inf)
