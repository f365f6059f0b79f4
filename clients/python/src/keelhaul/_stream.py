"""One connection of a watch."""

from collections.abc import Iterator
from contextlib import suppress
from http.client import HTTPException, HTTPResponse
from itertools import chain

from ._exchange import BROKEN, Node, Request

Event = dict[str, str]
LAST_TOKEN = "Keelhaul-Last-Token"  # of the turn before a stream or a page, by which a node knows if that has been lost
RECOVERIES = "Keelhaul-Recoveries"  # as of which a position is meant, which counts if there is no token
LOOKED_BACK = "Keelhaul-Looked-Back"  # the node has heeded a peek's ago_ms
AGE = "Keelhaul-Age-Ms"  # of the turn at a peek's position, at least
PEEK = "/watch?peek=true"


class Stream:
    """A stream that a node has begun. Its reads fail if the node misses its heartbeat."""

    def __init__(self, node: Node, request: Request, beat: float, start: int | None) -> None:
        """Make one attempt, as far as the first event. Only that tells a node's stream from any other 200."""
        self._connection, self._response = node.open(request, 2 * beat, beat)
        self._node, self._released = node, False
        try:
            events = _events(self._response)
            first = next(events, {})
            begins = _next_before(first)
            if begins is None or start not in (None, begins):
                raise HTTPException("got 200, and not the stream that was asked for")
        except BaseException:
            self.close()
            raise
        self.next = begins  # the position of the turn to come
        self.last_token = self._response.getheader(LAST_TOKEN, "")
        self.recoveries = int(self._response.getheader(RECOVERIES, "0"))
        self.looked_back = bool(self._response.getheader(LOOKED_BACK))
        age = self._response.getheader(AGE, "")
        self.age = int(age) / 1000 if age.isdecimal() else None  # seconds
        self._events = chain([first], events)

    def __iter__(self) -> Iterator[Event]:
        """Yield events until the stream ends, breaks, or is out of step."""
        for event in self._events:
            if _next_before(event) not in (None, self.next):
                return
            self.next += event.get("event") == "turn"
            yield event

    def release(self) -> None:
        """Read a peek to its end, and keep its connection, so that the next question waits for no handshake."""
        with suppress(*BROKEN):
            self._response.read()
            self._node.keep(self._connection)
            self._released = True

    def close(self) -> None:
        self._response.close()
        if not self._released:
            self._connection.close()


def _next_before(event: Event) -> int | None:
    """Which turn was next when the node sent this. A turn's id is its position; any other id is the last turn's."""
    id = event.get("id", "")
    return int(id) + (event.get("event") != "turn") if id.isdecimal() else None


def _events(response: HTTPResponse) -> Iterator[Event]:
    """Read server-sent events until the stream ends or breaks. One counts only once its blank line has come."""
    lines: list[bytes] = []
    try:
        for line in response:
            if line != b"\n":
                lines.append(line)
                continue
            yield {name: value for name, _, value in (x[:-1].decode().partition(": ") for x in lines)}
            lines = []
    except BROKEN:
        return
