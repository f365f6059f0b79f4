"""Ties a client to the first cluster that answers it.

Every later request names that cluster, so a node of another, which may have been given an old address, applies
nothing. The tie is for good. A cluster that was restored from a backup looks like any other stranger, and it
lacks turns that this client has reported as saved. So may one that was recovered by force, and sends are therefore tied to
the history in which the first were answered, too.

There is no lock, which a fork could leave held: each step is one operation on a dictionary.
"""

import time
from collections.abc import Iterable

HEADER = "Keelhaul-Cluster"
HISTORY = "Keelhaul-Seen-History"
REPLACED_AFTER = 10.0  # seconds for which only other clusters must answer before calls give up


class Identity:
    def __init__(self, seeds: Iterable[str]) -> None:
        self._seeds = {url.rstrip("/") for url in seeds}
        self._first: dict[str, str] = {}
        # Since when each seed has answered for another cluster, with no word from ours.
        self._strangers: dict[str, float] = {}

    @property
    def cluster(self) -> str:
        """The id, or "" until one has answered."""
        return self._first.get("id", "")

    def history(self, seen: str | None = None) -> str:
        """Note the history of an answer, if it has one, and return the first."""
        return self._first.setdefault("history", seen) if seen else self._first.get("history", "")

    def heard(self, cluster: str) -> bool:
        """Note an answer from a cluster, and say whether that is ours."""
        ours = self._first.setdefault("id", cluster) == cluster
        if ours:
            self._strangers.clear()
        return ours

    def replaced(self, url: str) -> bool:
        """Note that an address has turned a request away, and say whether to give up on our cluster."""
        if url.rstrip("/") in self._seeds:
            self._strangers.setdefault(url.rstrip("/"), time.monotonic())
        since = self._strangers.copy().values()
        return 2 * len(since) > len(self._seeds) and time.monotonic() >= min(since) + REPLACED_AFTER
