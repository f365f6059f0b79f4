"""Gathers concurrent sends into one POST /v1/batch.

Requests are spaced by GAP for each one that is still under way, and the sends that come meanwhile share the
next. So an idle client waits for nothing, batches grow with the load, and a silent node gets few connections.
The first sender of a batch posts it for all, so there is no thread of ours.

A batch is answered only when its slowest send is. So the node gets little time for it, after which it answers
the rest and gives that one a 503.

A signal's handler may raise at any call. That could leave the lock of a Condition or an Event held, since
they take it in Python code. So the bare lock is entered, and senders wait on a queue.
"""

import math
import queue
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from http.client import HTTPException
from typing import Any

from ._chain import Ride
from ._errors import problem_of, verdict_of
from ._exchange import ACK, ANSWER_WITHIN, ATTEMPT, BROKEN, Answer, Node, Rejected, Request, has_members, next_attempt

GAP = 0.001  # seconds
MAX_SENDS, FULL_BYTES = 500, 512 << 10  # the send that crosses the second is the last
LARGEST_ENTRY = 64 << 10  # bytes; a larger send gains nothing from company


class _Batch:
    def __init__(self, first: Request) -> None:
        self.first = first
        self.entries: list[bytes] = []
        self.size = 0
        self.patience = math.inf  # the least of its senders'
        # It is numbered now, since it may leave after one of its sends has been given up and settled.
        headers = {"Content-Type": b"application/json", ATTEMPT: next_attempt()}
        self.request = Request("/v1/batch", headers=headers, members=("results",), watched=True)
        self._ends: queue.SimpleQueue[None] = queue.SimpleQueue()  # looked up only now, since gevent replaces it
        self.nudges: queue.SimpleQueue[None] = queue.SimpleQueue()  # tell its first sender to see whether it is due
        self.outcome: Answer | Exception | None = None  # none if each send must go alone

    def end(self) -> None:
        for _ in self.entries:
            self._ends.put(None)

    def wait(self, deadline: float) -> None:
        try:
            self._ends.get(timeout=min(max(deadline - time.monotonic(), 0), threading.TIMEOUT_MAX))
        except queue.Empty:
            raise TimeoutError("timed out") from None


class Batcher:
    """The sends that go by one node to one host."""

    def __init__(self, node: Node, least_time: float, most_time: float) -> None:
        """The times are the bounds of what the node is given for a batch."""
        self._node, self._least_time, self._most_time = node, least_time, most_time
        self._lock = threading.Lock()
        self._gathering: _Batch | None = None
        self._under_way = set[_Batch]()
        self._left = 0.0  # when the latest request did
        self._took = 0.0  # the latest batch, so that a far or busy node is given longer

    def send(self, request: Request, patience: float, deadline: float) -> Answer:
        """Make one attempt, with the same outcomes as `Node.fetch`."""
        answer_within = min(max(self._least_time, 8 * self._took), self._most_time)
        if len(request.entry) > LARGEST_ENTRY or patience * ANSWER_WITHIN < answer_within:
            return self._node.fetch(request, patience)  # one in a hurry cannot wait for others

        was_uncertain, request.uncertain = request.uncertain, True  # once it joins, it cannot be taken back
        led: _Batch | None = None
        try:
            ride = request.board() if request.board else None
            batch, index = self._join(request, ride, patience)
            if index == 0:
                led = batch
                with self._turn(batch):
                    if len(batch.entries) == 1:
                        request.uncertain = was_uncertain
                        return self._node.fetch(request, patience)
                    batch.outcome = self._post(batch, answer_within)
        except BaseException:
            self._disband(request, led)
            raise
        if index > 0:
            batch.wait(deadline)

        if not isinstance(batch.outcome, Answer):
            request.uncertain = was_uncertain or batch.request.uncertain
            if ride:
                ride.failed(batch.request.uncertain)
            if batch.outcome is None:
                return self._node.fetch(request, min(patience, max(deadline - time.monotonic(), 0.001)))
            raise batch.outcome
        results, waited, retry_after, _ = batch.outcome
        if ride:
            ride.answered(results[index + 1 : index + 1 + len(ride.riders)])
        result = results[index]
        if result["status"] == 200:
            return Answer(result, waited, 0)
        rejected = Rejected(result["status"], problem_of(result), retry_after)
        request.uncertain = was_uncertain or rejected.uncertain
        raise rejected

    def _join(self, request: Request, ride: Ride | None, patience: float) -> tuple[_Batch, int]:
        sends, entries = ([request, *ride.riders], [request.entry, *ride.entries]) if ride else ([request], [request.entry])
        doubts = tuple(doubt for send in sends for doubt in send.doubts)
        with self._lock:
            batch = self._gathering = self._gathering or _Batch(request)
            index = len(batch.entries)
            batch.request.doubts += doubts
            batch.entries += entries
            for send in sends:
                send.attempts.append(batch.request.headers[ATTEMPT])
            batch.request.deadline = min(batch.request.deadline, request.deadline)
            batch.size, batch.patience = batch.size + sum(map(len, entries)), min(batch.patience, patience)
            if len(batch.entries) >= MAX_SENDS or batch.size >= FULL_BYTES:
                self._gathering = None
                batch.nudges.put(None)
            return batch, index

    @contextmanager
    def _turn(self, batch: _Batch) -> Iterator[None]:
        """Wait until a batch is full or due, and count it as under way. However that ends, its senders wake."""
        try:
            while self._gathering is batch and (wait := self._due() - time.monotonic()) > 0:
                with suppress(queue.Empty):
                    batch.nudges.get(timeout=wait)
            with self._lock:
                if self._gathering is batch:
                    self._gathering = None
                self._under_way.add(batch)
                self._left = time.monotonic()
            yield
        finally:
            self._end(batch)

    def _end(self, batch: _Batch) -> None:
        """It may be called again, if it was interrupted."""
        with self._lock:
            self._under_way.discard(batch)
            if self._gathering is batch:
                self._gathering = None
            elif self._gathering:
                self._gathering.nudges.put(None)
        batch.end()

    def _disband(self, request: Request, led: _Batch | None) -> None:
        """Wake the others, if this send was to post them and has been interrupted. It may not know that yet."""
        with self._lock:
            if self._gathering and self._gathering.first is request:
                led, self._gathering = self._gathering, None
        if led:
            self._end(led)

    def _due(self) -> float:
        return self._left + GAP * len(self._under_way)

    def _post(self, batch: _Batch, answer_within: float) -> Answer | Exception | None:
        batch.request.body, began = b'{"sends":[%b]}' % b",".join(batch.entries), time.monotonic()
        try:
            document, waited, retry_after, _ = self._node.fetch(batch.request, batch.patience, answer_within)
            results = _results(document, len(batch.entries))
        except Rejected as rejected:
            # A verdict on the whole, such as a proxy's that allows no batches, may not hold for each send.
            return None if rejected.status < 500 and rejected.status not in (421, 429) else rejected
        except BROKEN as broken:
            return broken
        statuses = {result["status"] for result in results}
        if 503 not in statuses or len(statuses) == 1:  # otherwise it took as long as a stuck actor made it
            self._took = time.monotonic() - began
        return Answer(results, math.inf if 429 in statuses else waited, retry_after)


def _results(document: Any, count: int) -> list[Any]:
    results = document.get("results") if isinstance(document, dict) else None
    if not isinstance(results, list) or len(results) != count:
        raise HTTPException(f"a batch of {count} sends did not get as many results")
    for result in results:
        status = result.get("status", 0) if isinstance(result, dict) else 0
        if not (has_members(result, ACK) if status == 200 else verdict_of(status, result)):
            raise HTTPException("a send of a batch got a result that no Keelhaul node would give")
    return results
