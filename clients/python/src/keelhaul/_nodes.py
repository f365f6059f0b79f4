"""Gets a request answered by one node or another."""

import math
import queue
import random
import threading
import time
from collections.abc import Callable
from contextlib import closing, suppress
from dataclasses import replace
from typing import Any, TypeVar

from ._batcher import Batcher
from ._errors import Problem, Unavailable
from ._exchange import ANSWER_WITHIN, BROKEN, SPARE_ASK_WAIT, STANDING, Node, Rejected, Request
from ._limits import check_path
from ._routes import Host, Routes
from ._stream import Stream

FIRST_PAUSE, LONGEST_PAUSE = 0.025, 1.0  # seconds
BATCH_TIME = 0.5  # seconds for which a stuck actor holds up the first attempts in its batch
MAX_HANDLER_FAILURES = 3  # or a message that always fails would be sent until its time-out
# A send gets time to upload at this many bytes a second, halved for each of its attempts that ran out of time.
UPLOAD_SPEED, MAX_CUT_OFFS = 2 << 20, 10
LONG_UPLOAD = 0.25  # seconds, from which on it goes alone
# Silence cuts attempts off too, and they would grow until one outlasted it by minutes. So after
# silence, a node gets an upload of more than so many seconds only if it answers a small request.
BLIND_UPLOAD = 5.0
# Each attempt at a read begins the work anew, and a large state can take seconds to show. So once two have used up their
# time at nodes that were there to say so, each gets one attempt's time more than the last, up to so many.
MAX_EXTRA_ATTEMPTS = 4
ASKED_AT_ONCE = 5  # nodes, for where a watch starts
ASK_AGAIN_WITHIN = 0.25  # seconds, if they fail at once, as on a connection that was dead
# After so many answers that came too late, the link itself is slow. Later questions look ASK_AGAIN_WITHIN further
# back. So a watch starts within that time of its call, either way, or it fails.
EXACT_PEEKS, MAX_PEEKS = 3, 8
RETRYABLE = {"overloaded", "handler_failed", "unavailable", "minority"}

Place = tuple[int, int]  # a position, and the count of recoveries as of which it is meant
_T = TypeVar("_T")


class _Call:
    """Where the attempts at one request have gone."""

    def __init__(self, routes: Routes, request: Request) -> None:
        self._routes, self._slice = routes, request.slice
        self.tried: set[Node] = set()
        self.failures, self.cut_offs, self.timed_out = 0, 0, 0
        self.silence = False  # is all that the last attempt got
        self.retry = request.uncertain  # an earlier call may have left it in doubt

    def host(self) -> Host:
        return self._routes.host(self._slice)

    def choose(self, host: Host) -> Node:
        self.node = self._routes.choose(host, self.tried)
        return self.node


class Nodes:
    """Any node answers for any actor, so a call goes to the host, and then round the others."""

    def __init__(self, routes: Routes, attempt_timeout: float) -> None:
        self._routes, self._attempt_timeout = routes, attempt_timeout
        self._beat = max(attempt_timeout, 1.0)  # of a stream; nodes beat no faster

    def close(self) -> None:
        self._routes.close()

    def document(self, request: Request, deadline: float) -> Any:
        """Return the JSON that answers a request."""

        def attempt(call: _Call) -> Any:
            host = call.host()
            waited: float | None = None
            silence = False
            under_way = host.window.enter(deadline, call.failures)
            if under_way is None:
                raise Unavailable("the time ran out behind other requests, as the cluster is busy")
            upload = (len(request.entry) << min(call.cut_offs, MAX_CUT_OFFS)) / UPLOAD_SPEED
            alone, began = not request.entry or request.settle or upload >= LONG_UPLOAD, time.monotonic()
            request.watched = upload < LONG_UPLOAD
            extra = min(max(call.timed_out - 1, 0), MAX_EXTRA_ATTEMPTS) * self._attempt_timeout
            patience = min(self._attempt_timeout + extra + (upload if alone else 0), max(deadline - began, 0.001))
            try:
                node = call.choose(host)  # only now, as it may have been lost during that wait
                if call.silence and upload > BLIND_UPLOAD:
                    with suppress(Rejected):  # it is for the send to get a verdict
                        node.fetch(Request(STANDING, deadline=deadline), min(self._attempt_timeout, patience))
                    patience = min(patience, max(deadline - time.monotonic(), 0.001))
                if request.id:
                    request.time_doubt()
                if alone:
                    answer = node.fetch(request, patience)
                else:
                    answer = self._batcher(host, node, call.retry).send(request, patience, deadline)
                waited = answer.waited
                return answer.document
            except Rejected as rejected:
                # A refusal counts as the longest of waits. Other failures say nothing of the load.
                waited = math.inf if rejected.status == 429 else None
                if not request.entry and rejected.status == 503:
                    call.timed_out += time.monotonic() - began >= self._attempt_timeout / 2
                raise
            except BROKEN:
                silence = True
                raise
            finally:
                took = time.monotonic() - began
                call.cut_offs += took >= patience / 2
                if silence and took >= self._attempt_timeout / 2:
                    host.window.cut_off(under_way)
                else:
                    host.window.leave(under_way, waited)

        return self._persist(request, attempt, deadline)

    def poll(self, request: Request, extra: float, deadline: float) -> Any:
        """Return the JSON that answers a request which may take so many seconds more. Its wait takes no place in a window."""
        return self._persist(request, lambda call: self._poll(call.choose(call.host()), request, extra), deadline)

    def poll_at_once(self, request: Request, extra: float, deadline: float, or_else: str) -> Any:
        """Do as `poll`, for an answer that must be of this moment."""
        request.deadline = deadline
        return self._at_once(request, lambda node: self._poll(node, request, extra), or_else)

    def _poll(self, node: Node, request: Request, extra: float) -> Any:
        patience = min(self._attempt_timeout + extra, max(request.deadline - time.monotonic(), 0.001))
        spare = min(patience, self._attempt_timeout) * (1 - ANSWER_WITHIN)
        return node.fetch(request, patience, patience - spare).document

    def stream(self, request: Request, start: int, deadline: float) -> Stream:
        """Open a stream of turns from a position."""
        return self._persist(
            request, lambda call: Stream(call.choose(call.host()), request, self._beat, start), deadline
        )

    def next_turn(self, request: Request) -> Place:
        """Return where a watch without a position starts. A question that leaves late has the node look back.

        It may be late on its way too. So it is asked again, unless its turn's age shows that to be from before the watch.
        """
        began = time.monotonic()

        def peek(node: Node) -> Place:
            for peeks in range(MAX_PEEKS):
                ago = time.monotonic() - began + (ASK_AGAIN_WITHIN if peeks >= EXACT_PEEKS else 0)
                late = ago > ASK_AGAIN_WITHIN
                asked = replace(request, path=f"{request.path}&ago_ms={int(ago * 1000)}") if late else request
                with closing(Stream(node, asked, self._beat, None)) as stream:
                    if late and not stream.looked_back:
                        raise Problem(503, "unavailable", "a node of an earlier release cannot say where the actor was")
                    if stream.age is None or time.monotonic() - began <= stream.age + ASK_AGAIN_WITHIN:
                        return stream.next, stream.recoveries
                    stream.release()
            raise Problem(503, "unavailable", "the node's answers come too late")

        return self._at_once(
            request,
            peek,
            "no node said where the actor is as the watch began, and to begin later could skip turns; "
            "read it, and watch after that read",
        )

    def _at_once(self, request: Request, attempt: Callable[[Node], _T], or_else: str) -> _T:
        """Return the first of several nodes' answers about the present.

        Any turn before the answer is left out, and nothing shows it. So this is not retried at leisure.
        """
        check_path(request.path)
        answers: queue.SimpleQueue[tuple[_T | Exception, bool]] = queue.SimpleQueue()  # each with whether it is final
        over = threading.Event()

        def ask(node: Node) -> tuple[_T | Exception, bool]:
            """Repeat one node's attempts on their own, so that a silent node holds up no other's."""
            began, trusted = time.monotonic(), self._routes.trusts(node)
            while True:
                try:
                    return attempt(node), True
                except Exception as error:
                    failure = error.failure if isinstance(error, Rejected) else error
                    if isinstance(error, BROKEN):
                        self._routes.lost(node)
                if trusted and not isinstance(failure, BROKEN) and getattr(failure, "code", "") not in RETRYABLE:
                    return failure, True
                if time.monotonic() > began + ASK_AGAIN_WITHIN or over.wait(2 * FIRST_PAUSE):
                    return failure, False

        def ask_in_turn(node: Node) -> None:
            has_slot = node is not first and node.spare_asks.acquire(timeout=SPARE_ASK_WAIT)
            if not over.is_set():
                answers.put(ask(node))
            if has_slot:
                node.spare_asks.release()

        nodes = self._routes.several(self._routes.host(request.slice), ASKED_AT_ONCE)
        first = self._routes.any_up(nodes)
        for node in nodes:
            threading.Thread(target=ask_in_turn, args=(node,), name="keelhaul-watch", daemon=True).start()
        try:
            for _ in nodes:
                left = min(max(request.deadline - time.monotonic(), 0), threading.TIMEOUT_MAX)
                answer, final = answers.get(timeout=left)
                if not isinstance(answer, Exception):
                    return answer
                if final:
                    raise answer
                last: Exception = answer
        except queue.Empty:
            last = TimeoutError("timed out")
        finally:
            over.set()
        raise Unavailable(f"{or_else}: {last}") from last

    def _batcher(self, host: Host, node: Node, retry: bool) -> Batcher:
        """Retries have batches of their own, with all the time there is: they may well be slow again."""
        if batcher := host.batchers.get((node, retry)):
            return batcher
        most = self._attempt_timeout * ANSWER_WITHIN
        return host.batchers.setdefault((node, retry), Batcher(node, most if retry else BATCH_TIME, most))

    def _persist(self, request: Request, attempt: Callable[[_Call], _T], deadline: float) -> _T:
        call, longest, handler_failures = _Call(self._routes, request), FIRST_PAUSE, 0
        request.deadline = deadline
        check_path(request.path)
        while True:
            try:
                result = attempt(call)
                self._routes.answered(call.node)
                return result
            except Rejected as rejected:
                failure, asked, call.silence = rejected.failure, rejected.retry_after, False
            except BROKEN as broken:
                failure, asked, call.silence = broken, 0, True
            if isinstance(failure, Problem):
                handler_failures += failure.code == "handler_failed"
                request.settle = request.settle or failure.code == "handler_failed" and request.uncertain
                if failure.code in ("not_yet", "invalid") and request.uncertain and not request.settle:
                    request.settle = True  # a batch's answer ends no doubt
                elif failure.code not in RETRYABLE or handler_failures == MAX_HANDLER_FAILURES:
                    raise failure
                if request.abandoned and failure.settled and not request.uncertain:
                    raise failure  # one more attempt could only put it in doubt again
            if not isinstance(failure, Problem) or failure.code == "minority":
                self._routes.lost(call.node)
            call.tried.add(call.node)
            call.retry, call.failures = True, call.failures + 1
            least = max(asked, longest / 2)
            # Callers that were refused together must not return together.
            pause = random.uniform(least, 2 * least)
            if time.monotonic() + pause >= deadline:
                raise Unavailable(f"gave up on {call.node.url.netloc} and the rest: {failure}") from failure
            time.sleep(pause)
            longest = min(2 * longest, LONGEST_PAUSE)
