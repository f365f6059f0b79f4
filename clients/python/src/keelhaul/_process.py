"""Gives each process a client's connections and lines of its own.

After a fork, a connection that both used would give each the other's answers. The child would also find locks
held, and places in line taken, by threads that it does not have. So it leaves all that alone, and begins anew.
"""

import os
from collections.abc import Callable
from typing import NamedTuple

from ._lines import Lines
from ._nodes import Nodes

_forks = 0  # since a process may have the pid of an ancestor. The pid is for forks that Python does not see.


def _count_fork() -> None:
    global _forks
    _forks += 1


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_count_fork)


class Local(NamedTuple):
    nodes: Nodes
    lines: Lines


class PerProcess:
    def __init__(self, new_nodes: Callable[[], Nodes]) -> None:
        self._new_nodes = new_nodes
        self._locals: dict[tuple[int, int], Local] = {}

    def get(self) -> Local:
        process = os.getpid(), _forks
        if process not in self._locals:
            nodes = self._new_nodes()
            self._locals.setdefault(process, Local(nodes, Lines(nodes)))  # of threads that race, one wins
            for ancestor in self._locals.copy().keys() - {process}:
                self._locals.pop(ancestor, None)
        return self._locals[process]
