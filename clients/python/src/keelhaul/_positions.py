"""Remembers as of which forced recovery or restore the latest reads gave their positions."""

import threading
from collections import OrderedDict

MAX_POSITIONS = 1 << 14


class Positions:
    """Any other position counts as from before the first, and a node refuses to watch from it if there has been one."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._recoveries = OrderedDict[tuple[str, int], int]()

    def note(self, actor: str, position: int, recoveries: int) -> None:
        if not recoveries:
            return
        with self._lock:
            self._recoveries[actor, position] = recoveries
            self._recoveries.move_to_end((actor, position))
            if len(self._recoveries) > MAX_POSITIONS:
                self._recoveries.popitem(last=False)

    def recoveries(self, actor: str, position: int) -> int:
        with self._lock:
            return self._recoveries.get((actor, position), 0)
