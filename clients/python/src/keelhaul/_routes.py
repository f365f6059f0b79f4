"""Knows each actor's host, and which nodes can be reached from here.

All of it may be wrong at no cost but time, since every node answers for every actor. So no call waits for it:
calls start short-lived threads that fetch the table and probe nodes, and meanwhile use what is known.

There is no lock, since every call would take it, and threads that queue for a lock and for the GIL in turn
crawl. The table and the list of nodes are replaced, never changed. A race costs a spare fetch or probe at most.
"""

import math
import random
import threading
import time
from bisect import bisect_right
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from typing import Any
from urllib.parse import parse_qs
from weakref import WeakKeyDictionary, WeakMethod

from ._batcher import Batcher
from ._exchange import MAX_IDLE_CONNECTIONS, STANDING, Node, Request
from ._lookout import Lookout
from ._window import Window

# A table is fetched when it is this old, and has had so many uses or one for each of its shards.
# To a client that makes fewer calls, it would cost more than it saves.
TABLE_LIFE, TABLE_USES = 5.0, 32
FIRST_PROBE_GAP, LONGEST_PROBE_GAP = 0.5, 30.0  # seconds
URGENT_PROBE_GAP = 2.0  # the longest while no node is up, since calls then wait for a probe
MAX_PROBES = 8  # at once: behind a load balancer, every one may hang
MAX_ENQUIRIES = 4  # at once: when many nodes are late, the likely cause is overload
IDLE_CONNECTIONS = 512  # to share among the hosts, since a process may often open only 1,024 files


@dataclass(eq=False)
class Host:
    """What is bound for one host, by whichever node. Kept apart, a dead host holds up only its own actors."""

    node: Node | None = None
    window: Window = field(default_factory=Window)
    batchers: dict[tuple[Node, bool], Batcher] = field(default_factory=dict)  # by node, and whether of retries


@dataclass
class _Shard:
    host: Host  # replaced when another says that it has taken over
    id: str = ""
    replicas: Sequence[Host] = ()


@dataclass
class _Down:
    """A node that gets no calls until it passes a probe."""

    next_probe: float = 0.0
    gap: float = FIRST_PROBE_GAP
    last_probe: float = math.inf


class Routes:
    def __init__(self, urls: Sequence[str], new_node: Callable[[str], Node], patience: float) -> None:
        self._new_node, self._patience = new_node, patience
        # Shuffled, so that clients spread out.
        self._seeds = {url.rstrip("/"): new_node(url) for url in random.sample(urls, len(urls))}
        secure = any(node.url.scheme == "https" for node in self._seeds.values())
        self._schemes = ("https://",) if secure else ("https://", "http://")
        self._probes = threading.Semaphore(MAX_PROBES)

        self._cluster = ""  # its id, once there is a table
        self._nodes = dict(self._seeds)  # by URL, the seeds first
        self._down: WeakKeyDictionary[Node, _Down] = WeakKeyDictionary()
        self._table = [0], [_Shard(Host())]  # each shard, and its start; at first, one stands for all
        self._asked = set[Host]()  # what they host
        self._named: dict[str, Host] = {}
        self._uses, self._next_fetch = 0, 0.0

    def host(self, slice: int) -> Host:
        """Look a slice up, and have the table fetched if it is due."""
        starts, shards = self._table
        self._uses += 1
        if self._uses >= max(TABLE_USES, len(starts)) and time.monotonic() >= self._next_fetch:
            self._uses, self._next_fetch = 0, time.monotonic() + TABLE_LIFE
            node = next(self._candidates(None))
            _in_background(lambda: self._fetch(node))
        return shards[bisect_right(starts, slice) - 1].host

    def choose(self, host: Host, tried: set[Node]) -> Node:
        """Return the best node that a call has not tried. When it has tried all, it begins again."""
        for node in self._candidates(host.node):
            if node not in tried:
                return node
        tried.clear()
        return next(self._candidates(host.node))

    def several(self, host: Host, most: int) -> list[Node]:
        """Return the nodes that are likeliest to answer, and at least one.

        Those that are down come last. They may never have been needed, and there is no time for a probe.
        """
        return list(dict.fromkeys([*self._candidates(host.node), *self._seeds.values(), *self._nodes.values()]))[:most]

    def any_up(self, nodes: list[Node]) -> Node:
        return random.choice([node for node in nodes if node not in self._down] or nodes[:1])

    def trusts(self, node: Node) -> bool:
        """Say whether a node's verdict counts. From here, an advertised address may lead to some other cluster."""
        return node not in self._down or node in self._seeds.values()

    def answered(self, node: Node) -> None:
        self._down.pop(node, None)

    def lost(self, node: Node) -> None:
        """Keep calls from a node, so that a paused one costs each of them one time-out at most."""
        self._down.setdefault(node, _Down(time.monotonic() + FIRST_PROBE_GAP))
        node.ever_lost = True
        node.close()  # its other connections are likely to be dead too

    def close(self) -> None:
        for node in self._nodes.values():
            node.close()

    def _candidates(self, host: Node | None) -> Iterator[Node]:
        """Yield the nodes to use, the best first, and at least one."""
        if host and self._usable(host):
            yield host
        yield from filter(self._usable, self._seeds.values())
        up = [node for node in self._nodes.values() if node not in self._down]
        yield from up
        if not up or not self._cluster:  # then only a call can find out that a seed is back
            # The seeds may be gone for good. The order is drawn, or nodes that hang could take every probe.
            nodes = list(self._nodes.values())
            for node in random.sample(nodes, len(nodes)):
                self._usable(node, URGENT_PROBE_GAP)
            yield from random.sample(list(self._seeds.values()), len(self._seeds))

    def _usable(self, node: Node, longest_gap: float = math.inf) -> bool:
        """Say whether a node is up, and have it probed if it is not."""
        down = self._down.get(node)
        if down and self._cluster and time.monotonic() >= min(down.next_probe, down.last_probe + longest_gap):
            if self._probes.acquire(blocking=False):
                down.last_probe = time.monotonic()
                down.next_probe = down.last_probe + down.gap * random.uniform(1, 1.5)
                down.gap = min(2 * down.gap, LONGEST_PROBE_GAP)
                _in_background(lambda: self._probe(node))
        return down is None

    def _probe(self, node: Node) -> None:
        with suppress(Exception):  # whatever went wrong, it stays down
            standing = node.fetch(Request(STANDING), self._patience).document
            if standing["id"] == self._cluster and standing["in_majority"] and not standing.get("waiting"):
                self.answered(node)
        self._probes.release()

    def _enquire(self, silent: Lookout) -> None:
        """Ask the nodes that could have taken over from a silent one."""
        shards = [shard for shard in self._table[1] if shard.host.node and shard.host.node.lookout is silent]
        others = list({other for shard in shards for other in shard.replicas} - self._asked)
        for other in random.sample(others, len(others)):
            if other.node and not other.node.lookout.silent() and len(self._asked) < MAX_ENQUIRIES:
                self._asked.add(other)
                _in_background(partial(self._hear_hosting, other, other.node, shards, silent))

    def _hear_hosting(self, host: Host, node: Node, shards: list[_Shard], silent: Lookout) -> None:
        """A node that is wrong about what it hosts passes requests on, so its word needs no proof."""
        with suppress(Exception):  # whatever went wrong, the requests go on waiting
            answer = node.fetch(Request(STANDING), self._patience)
            hosted = parse_qs(answer.hosting)
            taken = [shard for shard in shards if shard.id in hosted]
            if taken and answer.document["id"] == self._cluster and answer.document["in_majority"]:
                for shard in taken:
                    shard.host = host
                self.answered(node)
                silent.recall()
        self._asked.discard(host)

    def _fetch(self, node: Node) -> None:
        try:
            cluster = node.fetch(Request(STANDING), self._patience).document["id"]
            table = node.fetch(Request("/v1/cluster/routes"), self._patience).document
            if not node.identity.heard(cluster):  # a proxy may have dropped the header
                self.lost(node)
            elif table["shards"]:
                self._adopt(cluster, table["urls"], table["shards"])
        except Exception:  # the old table will do, and another node is asked next time
            self.lost(node)

    def _adopt(self, cluster: str, urls: dict[str, str], shards: list[dict[str, Any]]) -> None:
        urls = {name: url.rstrip("/") for name, url in urls.items() if url.startswith(self._schemes)}
        old = self._nodes
        nodes = self._seeds | {url: old.get(url) or self._new_node(url) for url in urls.values()}
        for url in nodes.keys() - old.keys():
            self._down[nodes[url]] = _Down()  # from here, it may lead nowhere, or to another cluster
        for url in old.keys() - nodes.keys():
            old[url].close()
        for url in nodes.keys() - self._seeds.keys():
            nodes[url].max_idle = min(max(IDLE_CONNECTIONS // len(nodes), 2), MAX_IDLE_CONNECTIONS)

        named = {name: self._named.get(name) or Host() for name in {shard["host"] for shard in shards}}
        for name, host in named.items():
            host.node = nodes[urls[name]] if name in urls else None
            if host.node:
                host.node.lookout.lasts = WeakMethod(self._enquire)

        def shard_of(route: dict[str, Any]) -> _Shard:
            replicas = [named[name] for name in route.get("replicas") or () if name in named]
            return _Shard(named[route["host"]], str(route.get("shard")), replicas)

        table = [shard["start"] for shard in shards], [shard_of(shard) for shard in shards]
        self._cluster, self._nodes, self._named, self._table = cluster, nodes, named, table


def _in_background(task: Callable[[], None]) -> None:
    with suppress(RuntimeError):  # no thread can start while the interpreter exits
        threading.Thread(target=task, name="keelhaul-routes", daemon=True).start()
