import json
import random
import re
import time
from collections.abc import Generator, Iterator
from contextlib import closing
from typing import Any
from urllib.parse import quote

from ._body import encode
from ._browse import Pending, entries, pending_of
from ._documents import Ack, Snapshot, Turn, decode, parse
from ._errors import Problem, Unknown, problem_of
from ._exchange import ACK, Request, draw_id
from ._hash import slice_of
from ._limits import check_sizes
from ._lines import Joined
from ._nodes import FIRST_PAUSE, RETRYABLE
from ._process import PerProcess
from ._stream import LAST_TOKEN, PEEK, RECOVERIES

# HTTP would trim a space at either end, and so make two ids one.
_UNFIT_FOR_A_HEADER = re.compile(r"^ | $|[\x00-\x1f\x7f]")


class Actor:
    """An actor's address, from `Client.actor`. It costs nothing to make."""

    def __init__(self, process: PerProcess, timeout: float, type: str, key: str) -> None:
        self.type, self.key = type, key
        self._process, self._timeout = process, timeout
        self._path = path_of(type, key)
        self._slice = slice_of(type, key)

    def __repr__(self) -> str:
        return f"<keelhaul.Actor {self.type}/{self.key}>"

    def send(
        self, message: str, body: Any = None, *, id: str | None = None, timeout: float | None = None
    ) -> Ack:
        """Have a message applied exactly once, and wait until that is saved.

        Take `id` from whatever caused the message, so that it is safe to send again even after this program
        has crashed. Without one, a random id covers this call's own retries. The body defaults to `{}`.
        Bytes are sent as the JSON that they are. They may be gzipped, or have a byte-order mark.

        Raises Refused, NotYet, another Problem, Unavailable, Blocked or Unknown. Only after Unknown may it be
        applied, or after an interruption that is no Exception, such as KeyboardInterrupt.
        """
        self._process.get().lines.begin(self.type)
        return self._send(self._request(message, body, id), self._deadline(timeout))

    def _request(self, message: str, body: Any, id: str | None) -> Request:
        if id is None:
            id = draw_id()
        elif not isinstance(id, str):
            raise TypeError(f"an id is a str, not {type(id).__name__}")
        elif _UNFIT_FOR_A_HEADER.search(id):
            raise ValueError(f"the id {id!r} has a control character, or a space at one end")
        encoded = encode(body)
        check_sizes(self.type, self.key, message, id, encoded)
        envelope = json.dumps({"type": self.type, "key": self.key, "message": message, "id": id}).encode()
        return Request(
            f"{self._path}/{_segment(message)}",
            encoded,
            {"Idempotency-Key": id.encode(), "Content-Type": b"application/json"},
            members=ACK,
            slice=self._slice,
            id=id,
            entry=b'%b, "body": %b}' % (envelope[:-1], encoded),
        )

    def _send(self, request: Request, deadline: float, joined: Joined | None = None) -> Ack:
        try:
            ack = self._process.get().lines.send(self.type, self._path, request, deadline, joined)
            return decode(Ack, {**ack, "duplicate": False} if request.took(ack.get("taken_in")) else ack)
        except Exception as error:  # the token's function, or a signal's handler, may raise anything
            if request.uncertain or request.undeniable:
                raise Unknown(request.id) from error
            raise

    def erase(self, *, id: str | None = None, timeout: float | None = None) -> Ack:
        """Take the state, collections and timers, and the bodies and replies of all turns, out of every answer.

        The token needs the role "erase". An erasure is a message, and is ordered and fails as in `send`.
        It counts once for its `id`, so to repeat it does not erase the turns that have come since.
        """
        return self.send("$erase", id=id, timeout=timeout)

    def forget(self, id: str, *, timeout: float | None = None) -> None:
        """Give up a message whose send raised Unknown, and let the actor's later messages go.

        It is still applied at most once, but if a delayed copy is applied after all, that may be after them.
        This is the way past Blocked when the cause cannot be mended.

        It also frees an id that has got "expired", whose next use is then a new message.
        For any other id it does nothing.
        """
        self._process.get().lines.forget(self.type, self._path, id, self._deadline(timeout))

    def read(self, *, timeout: float | None = None) -> Snapshot:
        """Return the state, with every turn that was committed before the call."""
        return decode(Snapshot, self._document("", ("position", "state"), timeout))

    def items(self, collection: str, *, after: str = "", timeout: float | None = None) -> Iterator[tuple[str, Any]]:
        """Yield a collection's keys and values, in the order of the keys.

        Each page is as of one turn, and has the time-out to itself.
        """

        def fetch(query: str) -> Any:
            return self._document(f"/collections/{_segment(collection)}?{query}", ("items",), timeout)

        return ((item["key"], item["value"]) for item in entries(fetch, "items", after))

    def pending(self, *, timeout: float | None = None) -> Pending:
        """Return the timers, the open questions and calls, and the undelivered mail."""
        return pending_of(self._document("/pending", ("timers", "outbox"), timeout))

    def history(self, start: int = 1, *, timeout: float | None = None) -> Iterator[Turn]:
        """Yield the turns that are still kept, from a position on. The time-out is for each page.

        It ends with the Problem "expired" if a forced recovery has replaced the turns that it has yielded,
        or if the next has outlived the retention since then.
        """

        def page(query: str, last: Turn | None = None) -> list[Turn]:
            document = self._document(f"/history?{query}", ("turns",), timeout, last.token if last else 0)
            return [decode(Turn, turn) for turn in document["turns"]]

        last: Turn | None = None
        while turns := page(f"from={last.position + 1 if last else start}", last):
            if last and turns[0].token != last.token:  # nodes of earlier releases do not check the token
                for now in page(f"from={last.position}&limit=1"):
                    if now.position == last.position and now.token != last.token:
                        raise Problem(410, "expired", f"a forced recovery has lost turn {last.position}; begin again")
            yield from turns
            last = turns[-1]

    def watch(
        self,
        start: int | None = None,
        *,
        after: Snapshot | None = None,
        last_token: int | None = None,
        timeout: float | None = None,
    ) -> Generator[Turn, None, None]:
        """Yield turns as they are committed, each once and in order, whatever nodes fail meanwhile.

        It starts `after` a read of this actor, or at a position, or else with the actor's next turn. That is as the
        first node to answer sees it, a round trip after the iteration begins as a rule. Several are asked at once,
        and if none answers that attempt the watch fails, since to begin later could skip turns.

        It ends only with an error: Unavailable for that, or if no node can be reached within the time-out; or
        the Problem "expired", if the history no longer has the next turn, or a forced recovery has lost the last.

        A forced recovery or a restore gives positions out again. So once the actor's shard has had one, a `start`
        above 1 needs the token of the turn before it as `last_token`, or the watch ends with "expired". So does one
        `after` a read from before the recovery. A program that saves its place should save the token too.
        """
        if last_token and start is None:
            raise ValueError("last_token needs a start")
        if after is not None and start is not None:
            raise ValueError("give a start or after, not both")
        token, recoveries = str(last_token or ""), 0
        if after is not None:
            start, recoveries = after.position + 1, after.recoveries
        elif start is None:
            peek = Request(self._path + PEEK, slice=self._slice, deadline=self._deadline(timeout))
            start, recoveries = self._process.get().nodes.next_turn(peek)
        while True:
            local, request = self._process.get(), self._get(f"/watch?from={start}")
            request.headers[RECOVERIES] = b"%d" % recoveries
            if token:
                request.headers[LAST_TOKEN] = token.encode()
            stream = local.nodes.stream(request, start, self._deadline(timeout))
            token = token or stream.last_token
            recoveries = stream.recoveries or recoveries  # the node has found that the position holds as of this
            with closing(stream):
                for event in stream:
                    recoveries = int(event.get("recoveries", recoveries))
                    if event.get("event") == "turn":
                        turn = decode(Turn, parse(event["data"]))
                        token = str(turn.token)
                        yield turn
                        if self._process.get() is not local:  # the stream is the parent's
                            break
                    elif event.get("event") == "problem":
                        problem = problem_of(json.loads(event["data"]))
                        # A verdict on the stream's token may not hold for the current one.
                        if problem.code not in RETRYABLE | {"unauthenticated", "forbidden"}:
                            raise problem
            start = stream.next
            time.sleep(random.uniform(FIRST_PAUSE, 4 * FIRST_PAUSE))

    def _document(self, view: str, members: tuple[str, ...], timeout: float | None, last_token: int = 0) -> Any:
        request = Request(self._path + view, members=members, slice=self._slice)
        if last_token:
            request.headers[LAST_TOKEN] = b"%d" % last_token
        return self._process.get().nodes.document(request, self._deadline(timeout))

    def _get(self, view: str) -> Request:
        return Request(self._path + view, slice=self._slice)

    def _deadline(self, timeout: float | None) -> float:
        return time.monotonic() + (self._timeout if timeout is None else timeout)


def path_of(type: str, key: str) -> str:
    return f"/v1/actors/{_segment(type)}/{_segment(key)}"


def _segment(text: str) -> str:
    return text.replace(".", "%2E") if text in (".", "..") else quote(text, safe="")
