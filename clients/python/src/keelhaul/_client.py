import os
from collections.abc import Callable, Iterator, Sequence
from typing import Literal

from ._actor import Actor
from ._browse import actors
from ._distance import Distance
from ._exchange import Node
from ._feed import FeedPage, pages
from ._identity import Identity
from ._index import Found, Query, Value
from ._nodes import Nodes
from ._process import PerProcess
from ._routes import Routes
from ._settings import addresses, bare_token, seconds, trimmed
from ._trust import Trust
from ._webhook import Webhook


class Client:
    """A cluster, as seen from this process. Make one, and share it between threads.

    urls: some of the nodes, or a load balancer before them. It finds the others, and uses those it can reach.
    token: from `keelhaul token add`, or a function that gives the current one. It goes only over HTTPS.
    ca: the path of the cluster's ca.crt, to trust in place of the system's authorities. It may be replaced at any time.
    timeout: the seconds for which a call keeps trying, unless it says otherwise. It may be `math.inf`.
    attempt_timeout: the seconds for which a node may stay silent before another is tried. A far one gets more.
    """

    def __init__(
        self,
        urls: str | Sequence[str],
        *,
        token: str | Callable[[], str] | None = None,
        ca: str | os.PathLike[str] | None = None,
        timeout: float = 30.0,
        attempt_timeout: float = 2.0,
    ) -> None:
        urls = addresses(urls)
        timeout, attempt_timeout = seconds("timeout", timeout), seconds("attempt_timeout", attempt_timeout)
        token = token if callable(token) else bare_token(token)
        if token and not all(url.startswith("https://") for url in urls):
            raise ValueError("a token is never sent in the clear; use https:// addresses")
        tls = Trust(ca)
        current_token = (lambda: trimmed(token())) if callable(token) else lambda: token
        identity, distance = Identity(urls), Distance()

        def new_nodes() -> Nodes:
            routes = Routes(urls, lambda url: Node(url, tls, current_token, identity, distance), attempt_timeout)
            return Nodes(routes, attempt_timeout)

        self._process = PerProcess(new_nodes)
        self._process.get()  # which checks the addresses
        self._timeout = timeout

    def actor(self, type: str, key: str) -> Actor:
        """Address an actor. There is no need to create one."""
        return Actor(self._process, self._timeout, type, key)

    def webhook(self, type: str, message: str) -> Webhook:
        """Address a kind of message whose bodies have their own ids, or their actors' keys."""
        return Webhook(self._process, self._timeout, type, message)

    def feed(
        self,
        *types: str,
        cursor: str | None = None,
        start: Literal["oldest", "now", "copy"] = "oldest",
        part: str = "1/1",
        states: bool = False,
        limit: int = 10_000,
        until_caught_up: bool = False,
        timeout: float | None = None,
    ) -> Iterator[FeedPage]:
        """Yield the committed turns of some types, a page at a time: each turn once, and each actor's in order.

        A page may be empty. Save its cursor together with whatever is made of it.

        cursor: that of the last page that was dealt with.
        start: where to begin without one: at the oldest turn that is kept, the next to come, or every actor's state.
        part: divides the actors among readers; "2/8" is the second of eight.
        states: adds its actor's latest state to each turn.
        limit: the most records in a page.
        until_caught_up: ends with the first page that is `caught_up`, in place of waiting for more.
        timeout: for each page, beyond the time that it waits for turns.

        It ends with the Problem "expired" if turns may have been missed: the cursor is older than the
        retention, or from before a restore or a forced recovery. Begin again then, with start="copy".

        A start "now" is fixed as a watch's is. If no node answers that attempt it ends with Unavailable, since to begin
        later could skip turns.
        """
        query = dict(types=types, cursor=cursor or "", start=start, part=part, states=states, limit=limit)
        return pages(self._process, query, until_caught_up, self._timeout if timeout is None else timeout)

    def find(self, type: str, index: str, *, timeout: float | None = None, **conditions: Value) -> Query:
        """Find the actors whose values in an index meet all the conditions: eq, gt, gte, lt, lte and prefix.

        They come in the order of their values.
        An actor that keeps such a value throughout comes exactly once. One whose value changes meanwhile may be
        missed, or come under each. The time-out is for each page, and covers the wait while the index is being built.
        """
        return Query(self._process, self._timeout if timeout is None else timeout, type, index, conditions)

    def list(self, type: str, *, prefix: str = "", timeout: float | None = None) -> Iterator[Found]:
        """Yield the actors of a type that have state, and whose keys begin with `prefix`, in no useful order.

        One that has state throughout comes exactly once. The time-out is for each page.
        """
        return actors(self._process, self._timeout if timeout is None else timeout, type, prefix)

    def close(self) -> None:
        """Close the connections that are kept open between calls."""
        self._process.get().nodes.close()

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
