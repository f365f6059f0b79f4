"""The client against a server that follows a script, for what a real cluster does too rarely."""

import json
import os
import threading
import time
import unittest
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from decimal import Decimal
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from itertools import islice
from typing import Any
from unittest import mock

import keelhaul
from keelhaul._exchange import Answer, next_attempt
from keelhaul._window import Window

Step = Callable[[BaseHTTPRequestHandler], object]


def answer(status: int, text: str, retry_after: str = "", queue_ms: int = 0) -> Step:
    def step(h: BaseHTTPRequestHandler) -> None:
        h.send_response(status)
        h.send_header("Retry-After", retry_after)
        h.send_header("Keelhaul-Queue-Ms", str(queue_ms))
        h.end_headers()
        h.wfile.write(text.encode())

    return step


def problem(status: int, code: str, retry_after: str = "") -> Step:
    return answer(status, json.dumps({"status": status, "code": code, "detail": ""}), retry_after)


def silent_after(step: Step) -> Step:
    """Hold the connection open, as a paused node would, until the client hangs up."""
    return lambda h: (step(h), h.rfile.read())


def event(position: int) -> str:
    turn = {"position": position, "token": 1, "node": "n1", "time_ms": 0, "message": "m", "body": {}}
    turn |= {"outcome": "applied", "from_a_newer_node": True}
    return f"id: {position}\nevent: turn\ndata: {json.dumps(turn)}\n\n"


OK = answer(200, '{"position": 1, "token": 1, "duplicate": false, "reply": null}')


class Server(ThreadingHTTPServer):
    request_queue_size = 128


class ClientTest(unittest.TestCase):
    def serve(self, *script: Step, **options: Any) -> keelhaul.Actor:
        steps, self.ids, self.paths = iter(script), list[str](), list[str]()
        test = self

        class Handler(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                if self.path.startswith("/v1/cluster"):  # no part of the script
                    return self.send_error(404)
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                if self.path == "/v1/batch":  # a chain, whose sends must each name the one before
                    sends = json.loads(body)["sends"]
                    for before, send in zip([dict[str, str](), *sends], sends):
                        test.ids.append(send["id"] if send.get("after") == before.get("id") else "?")
                    ack = {"status": 200, "position": 1, "token": 1, "duplicate": False, "reply": None}
                    answer(200, json.dumps({"results": [ack] * len(sends)}))(self)
                    return
                test.ids.append(self.headers.get("Idempotency-Key", ""))
                test.paths.append(self.path.removeprefix("/v1/actors/t/k"))
                next(steps)(self)

            do_GET = do_POST

            def log_message(self, *_: object) -> None:
                pass

        server = Server(("127.0.0.1", 0), Handler)
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        self.addCleanup(server.server_close)
        self.addCleanup(server.shutdown)
        options.setdefault("attempt_timeout", 30)
        return keelhaul.Client(f"http://127.0.0.1:{server.server_port}", **options).actor("t", "k")

    def test_retries_keep_the_id(self) -> None:
        self.serve(problem(503, "minority", "60"), answer(502, "<html>"), lambda _: None, OK).send("m")
        self.assertEqual((len(self.ids), len(set(self.ids))), (4, 1))

    def test_own_retry_is_no_duplicate(self) -> None:
        for offset, duplicate in [(0, False), (-2, True)]:
            numbers = list[int]()

            def lose(h: BaseHTTPRequestHandler, numbers: list[int] = numbers) -> None:
                numbers.append(int(h.headers["Keelhaul-Attempt"].split()[1]))

            def repeat(h: BaseHTTPRequestHandler, numbers: list[int] = numbers, offset: int = offset) -> None:
                ack = {"position": 1, "token": 1, "duplicate": True, "reply": None, "taken_in": numbers[0] + offset}
                answer(200, json.dumps(ack))(h)

            self.assertEqual(self.serve(lose, repeat).send("m").duplicate, duplicate)

    def test_silence_is_retried(self) -> None:
        self.serve(silent_after(lambda _: None), OK, OK, OK, attempt_timeout=1).send("m")

    def test_retry_after_is_waited_for(self) -> None:
        actor, began = self.serve(problem(429, "overloaded", "1"), OK), time.monotonic()
        actor.send("m")
        self.assertGreaterEqual(time.monotonic() - began, 1)

    def test_a_pause_in_milliseconds_comes_before_retry_after(self) -> None:
        def refusal(h: BaseHTTPRequestHandler) -> None:
            h.send_response(429)
            h.send_header("Retry-After", "60")
            h.send_header("Keelhaul-Retry-Ms", "200")
            h.end_headers()
            h.wfile.write(b'{"status": 429, "code": "overloaded", "detail": ""}')

        actor, began = self.serve(refusal, OK), time.monotonic()
        actor.send("m")
        self.assertTrue(0.2 <= time.monotonic() - began < 20)

    def test_errors_say_whether_it_may_be_applied(self) -> None:
        lost, busy = problem(503, "unavailable"), problem(429, "overloaded", "60")
        for script, error in [
            ([busy], keelhaul.Unavailable),
            ([lost, busy], keelhaul.Unknown),
            ([lost, problem(403, "forbidden")], keelhaul.Unknown),
            ([lost, problem(422, "refused")], keelhaul.Refused),
            ([problem(500, "handler_failed")] * 3, keelhaul.Problem),
        ]:
            with self.assertRaises(error):
                self.serve(*script).send("m")

    def test_no_connection_is_no_doubt(self) -> None:
        with self.assertRaises(keelhaul.Unavailable):
            keelhaul.Client("http://127.0.0.1:1").actor("t", "k").send("m", timeout=0.1)

    def test_a_message_in_doubt_is_settled_before_the_next(self) -> None:
        busy = problem(429, "overloaded", "60")
        actor = self.serve(problem(503, "unavailable"), busy, busy, busy, problem(422, "refused"), OK, OK)
        for id, error in [("a", keelhaul.Unknown), ("a", keelhaul.Unknown), ("b", keelhaul.Unavailable)]:
            with self.assertRaises(error):
                actor.send("m", id=id)
        actor.send("m", id="c")
        actor.send("m", id="d")
        self.assertEqual("".join(self.ids), "aaaaacd")

    def test_a_repeat_has_the_age_of_its_id(self) -> None:
        def by_age(h: BaseHTTPRequestHandler) -> None:
            (problem(410, "expired") if int(h.headers["Keelhaul-Doubt-Seconds"] or 0) > 600_000 else OK)(h)

        actor = self.serve(problem(503, "unavailable"), problem(429, "overloaded", "60"), *[by_age] * 4)
        with self.assertRaises(keelhaul.Unknown):
            actor.send("m", id="a")
        with mock.patch("time.time", return_value=time.time() + 604_800):
            for _ in range(3):
                with self.assertRaisesRegex(keelhaul.Unknown, "do not send it again"):
                    actor.send("m", id="a")
            actor.send("m", id="b")

    def test_an_id_is_freed_only_once_it_has_expired(self) -> None:
        def by_age(h: BaseHTTPRequestHandler) -> None:
            (problem(410, "expired") if int(h.headers["Keelhaul-Doubt-Seconds"] or 0) > 600_000 else OK)(h)

        actor = self.serve(problem(503, "unavailable"), problem(429, "overloaded", "60"), by_age, by_age)
        with self.assertRaises(keelhaul.Unknown):
            actor.send("m", id="a")
        actor.forget("a")
        with mock.patch("time.time", return_value=time.time() + 604_800):
            with self.assertRaisesRegex(keelhaul.Unknown, "do not send it again"):
                actor.send("m", id="a")
            actor.forget("a")
            actor.send("m", id="a")

    def test_a_doubt_that_has_outlived_its_id_is_given_up(self) -> None:
        ages = list[str | None]()

        def noted(step: Step) -> Step:
            def note(h: BaseHTTPRequestHandler) -> None:
                ages.append(h.headers["Keelhaul-Doubt-Seconds"])
                step(h)

            return note

        lost, busy = problem(503, "unavailable"), problem(429, "overloaded", "60")
        actor = self.serve(lost, busy, busy, noted(problem(410, "expired")), noted(OK))
        with self.assertRaises(keelhaul.Unknown):
            actor.send("m", id="a")
        with mock.patch("time.time", return_value=time.time() + 604_800):
            with self.assertRaises(keelhaul.Unknown):
                actor.send("m", id="a")  # which does not make the doubt young again
            actor.send("m", id="b")
        self.assertEqual("".join(self.ids), "aaaab")
        self.assertGreaterEqual(int(ages[0] or 0), 604_799)
        self.assertIsNone(ages[1])

    def test_no_rejection_ends_a_doubt(self) -> None:
        for status, code, attempts in [
            (500, "handler_failed", 3),
            (400, "invalid", 2),  # the second asks for a bar
            (401, "unauthenticated", 1),
            (403, "forbidden", 1),
            (404, "unknown_message", 1),
        ]:
            with self.subTest(code):
                actor = self.serve(problem(503, "unavailable"), *[problem(status, code)] * attempts, OK, OK)
                with self.assertRaises(keelhaul.Unknown):
                    actor.send("m", id="a")
                actor.send("m", id="b")
                self.assertEqual("".join(self.ids), "a" * (attempts + 2) + "b")

    def test_a_blocked_sender_is_told_why_and_can_go_on(self) -> None:
        failed, revoked = problem(500, "handler_failed"), problem(401, "unauthenticated")
        actor = self.serve(problem(503, "unavailable"), *[failed] * 6, revoked, OK)
        with self.assertRaises(keelhaul.Unknown):
            actor.send("m", id="a")
        actor.forget("another")
        with self.assertRaises(keelhaul.Blocked) as blocked:
            actor.send("m", id="b")
        self.assertEqual((blocked.exception.id, blocked.exception.rejection.code), ("a", "handler_failed"))
        with self.assertRaisesRegex(keelhaul.Problem, "unauthenticated"):
            actor.send("m", id="b")
        actor.forget("a")
        actor.send("m", id="b")
        self.assertEqual("".join(self.ids), "aaaaaaaab")

    def test_a_watch_resumes_after_its_last_whole_event(self) -> None:
        expired = 'event: problem\ndata: {"status": 410, "code": "expired", "detail": "", "position": 20}\n\n'
        turns = self.serve(
            answer(200, "id: 6\n\n"),
            answer(200, "id: 6\n\n" + event(7) + ": idle\n\n" + event(8)[:-1]),
            silent_after(answer(200, "id: 7\n\n" + event(8))),
            answer(200, "id: 8\n\n" + expired),
            attempt_timeout=2,
        ).watch()
        self.assertEqual([turn.position for turn in islice(turns, 2)], [7, 8])
        with self.assertRaisesRegex(keelhaul.Problem, "expired"):
            next(turns)
        self.assertEqual(self.paths, ["/watch?peek=true", "/watch?from=7", "/watch?from=8", "/watch?from=9"])

    def test_a_watch_names_its_last_token(self) -> None:
        tokens = list[str | None]()

        def stream(text: str) -> Step:
            def step(h: BaseHTTPRequestHandler) -> None:
                tokens.append(h.headers["Keelhaul-Last-Token"])
                h.wfile.write(f"HTTP/1.0 200 OK\r\nKeelhaul-Last-Token: 5\r\n\r\n{text}".encode())

            return step

        turns = self.serve(stream("id: 6\n\n"), stream(event(7)), stream(event(8))).watch(7)
        self.assertEqual([turn.position for turn in islice(turns, 2)], [7, 8])
        self.assertEqual(tokens, [None, "5", "1"])

    def test_a_watch_says_as_of_which_recovery_its_position_is(self) -> None:
        said = list[tuple[str | None, str | None]]()

        def stream(h: BaseHTTPRequestHandler) -> None:
            said.append((h.headers["Keelhaul-Recoveries"], h.headers["Keelhaul-Last-Token"]))
            h.wfile.write(f"HTTP/1.0 200 OK\r\n\r\n{event(7)}".encode())

        actor = self.serve(stream, stream, answer(200, '{"position": 6, "recoveries": 2, "state": {}}'), stream, stream)
        next(actor.watch(7))
        next(actor.watch(7, last_token=5))
        next(actor.watch(after=actor.read()))
        next(actor.watch(7))  # which need not mean that read
        self.assertEqual(said, [("0", None), ("0", "5"), ("2", None), ("0", None)])

    def test_a_watch_takes_its_count_of_recoveries_from_each_stream(self) -> None:
        said = list[str]()

        def stream(h: BaseHTTPRequestHandler) -> None:
            said.append(h.headers["Keelhaul-Recoveries"])
            count = "Keelhaul-Recoveries: 2\r\n" if len(said) == 1 else ""  # an earlier release gives none
            h.wfile.write(f"HTTP/1.0 200 OK\r\n{count}\r\n{event(len(said))}".encode())
            if len(said) == 3:
                h.wfile.write(b"id: 3\nrecoveries: 5\n\n")

        list(islice(self.serve(*[stream] * 4).watch(1), 4))
        self.assertEqual(said, ["0", "2", "2", "5"])

    def test_retry_after_is_spread_up_to_twice_as_long(self) -> None:
        actor = self.serve(*[problem(429, "overloaded", "3")] * 30, OK)
        with mock.patch("time.sleep") as sleep:
            actor.send("m")
        pauses = [call.args[0] for call in sleep.call_args_list]
        self.assertTrue(3 <= min(pauses) < 4.5 < max(pauses) <= 6, pauses)

    def test_a_long_queue_or_a_refusal_narrows_the_window(self) -> None:
        state = '{"position": 1, "state": {}}'
        for first in [answer(200, state, queue_ms=400), problem(429, "overloaded", "60")]:
            gate, arrived = threading.Event(), threading.Semaphore(0)

            def held(h: BaseHTTPRequestHandler) -> None:
                arrived.release()
                gate.wait()
                answer(200, state)(h)

            actor = self.serve(first, *[held] * 20)
            with suppress(keelhaul.Unavailable):
                actor.read()
            with mock.patch("keelhaul._window.STUCK_AFTER", 3600), ThreadPoolExecutor(20) as pool:
                try:
                    reads = [pool.submit(actor.read) for _ in range(20)]
                    for _ in range(4):
                        arrived.acquire()
                    with self.assertRaisesRegex(keelhaul.Unavailable, "behind other requests"):
                        actor.send("m", timeout=0.3)
                    self.assertEqual(len(self.paths), 1 + 4)
                finally:
                    gate.set()
                self.assertEqual([read.result().position for read in reads], [1] * 20)

    def test_an_attempt_that_is_cut_off_narrows_the_window(self) -> None:
        clock, ahead = time.monotonic, [0]
        gate, arrived = threading.Event(), threading.Semaphore(0)
        state = answer(200, '{"position": 1, "state": {}}')

        def held(h: BaseHTTPRequestHandler) -> None:
            arrived.release()
            gate.wait()
            state(h)

        def cut_off_beside_an_answer(_: BaseHTTPRequestHandler) -> None:
            ahead.append(20)
            actor.read(timeout=60)

        actor = self.serve(cut_off_beside_an_answer, state, state, *[held] * 20)
        slack = mock.patch.multiple("keelhaul._window", STUCK_AFTER=3600, LATELY=10)
        with mock.patch("time.monotonic", lambda: clock() + ahead[-1]), slack:
            actor.read(timeout=60)  # its retry is answered promptly, which would double the window
            with ThreadPoolExecutor(20) as pool:
                try:
                    for _ in range(20):
                        pool.submit(actor.read)
                    for _ in range(4):
                        arrived.acquire()
                    with self.assertRaisesRegex(keelhaul.Unavailable, "behind other requests"):
                        actor.send("m", timeout=0.3)
                    self.assertEqual(len(self.paths), 3 + 4)
                finally:
                    gate.set()

    def test_a_silent_link_does_not_narrow_the_window(self) -> None:
        window = Window()
        window.cut_off(window.enter(0, 0) or 0)
        self.assertEqual([window.enter(0, 0) for _ in range(32)], list(range(1, 33)))

    def test_requests_that_hang_keep_no_others_out(self) -> None:
        gate, arrived = threading.Event(), threading.Semaphore(0)

        def held(h: BaseHTTPRequestHandler) -> None:
            arrived.release()
            gate.wait()
            answer(200, '{"position": 1, "state": {}}')(h)

        actor = self.serve(*[held] * 32, OK)
        with ThreadPoolExecutor(32) as pool:
            try:
                for _ in range(32):
                    pool.submit(actor.read)
                    arrived.acquire()
                actor.send("m", timeout=20)
            finally:
                gate.set()

    def test_what_no_node_would_say_leaves_doubt(self) -> None:
        for step in [
            problem(504, "upstream_timeout"),
            problem(502, "refused"),
            answer(500, '{"status": 400, "code": "invalid", "detail": ""}'),
            answer(200, '{"queued": true}'),
        ]:
            with self.assertRaises(keelhaul.Unknown):
                self.serve(step, problem(403, "forbidden")).send("m")
            self.assertEqual(self.serve(step, OK).send("m").position, 1)

    def test_no_exception_hides_a_doubt(self) -> None:
        for script, error in [([problem(503, "unavailable")], keelhaul.Unknown), ([], ZeroDivisionError)]:
            actor = self.serve(*script)
            for node in actor._process.get().nodes._routes._seeds.values():  # a token needs HTTPS otherwise
                node._token = mock.Mock(side_effect=[None] * len(script) + [ZeroDivisionError])
            with self.assertRaises(error):
                actor.send("m")

    def test_a_repeat_that_never_leaves_shares_the_doubt(self) -> None:
        gate, arrived, busy = threading.Event(), threading.Semaphore(0), problem(429, "overloaded", "60")

        def lost(_: BaseHTTPRequestHandler) -> None:
            arrived.release()
            gate.wait()

        actor = self.serve(lost, busy, busy)
        with ThreadPoolExecutor(1) as pool:
            try:
                pool.submit(actor.send, "m", id="a")
                arrived.acquire()
                for id, error in [("a", keelhaul.Unknown), ("b", keelhaul.Unavailable)]:
                    with self.assertRaises(error):
                        actor.send("m", id=id, timeout=0)
            finally:
                gate.set()
        with self.assertRaises(keelhaul.Unknown):
            actor.send("m", {"spelt": "otherwise"}, id="a")

    def test_threads_take_their_turns_in_the_order_of_their_calls(self) -> None:
        gate = threading.Event()
        actor = self.serve(lambda h: (gate.wait(), OK(h)), *[OK] * 9)
        lines = actor._process.get().lines._lines
        with ThreadPoolExecutor(9) as pool:
            try:
                pool.submit(lambda: (actor.send("m", id="0"), actor.send("m", id="9")))
                for id in range(1, 10):
                    while sum(len(line.turns) for line in list(lines.values())) < id:
                        time.sleep(0.001)
                    if id < 9:
                        pool.submit(actor.send, "m", id=str(id))
            finally:
                gate.set()
        self.assertEqual("".join(self.ids), "0123456789")

    def test_a_child_shares_no_connection_line_or_watch(self) -> None:
        ports, ack = list[int](), b'{"position": 1, "token": 1, "duplicate": false, "reply": null}'

        def kept_open(h: BaseHTTPRequestHandler) -> None:
            ports.append(h.client_address[1])
            h.close_connection = False
            h.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%b" % (len(ack), ack))

        def refused(h: BaseHTTPRequestHandler) -> None:
            text = b'{"status": 429, "code": "overloaded", "detail": ""}'
            ports.append(h.client_address[1])
            h.close_connection = False
            h.wfile.write(b"HTTP/1.1 429 \r\nRetry-After: 60\r\nContent-Length: %d\r\n\r\n%b" % (len(text), text))

        stream = answer(200, event(1) + event(2))
        actor = self.serve(stream, problem(503, "unavailable"), refused, kept_open, answer(200, event(2)))
        self.addCleanup(lambda: actor._process.get().nodes.close())
        turns = actor.watch(1)
        next(turns)
        with self.assertRaises(keelhaul.Unknown):
            actor.send("m", id="parent")
        if (child := os.fork()) == 0:
            try:
                actor.send("m", id="child", timeout=20)
                os._exit(next(turns).position)
            finally:
                os._exit(1)
        self.assertEqual(os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]), 2)
        self.assertEqual(self.ids, ["", "parent", "parent", "child", ""])
        self.assertNotEqual(ports[0], ports[1])
        self.assertEqual(next(turns).position, 2)
        turns.close()

    def test_a_child_with_its_ancestors_pid_has_a_name_of_its_own(self) -> None:
        with mock.patch("os.getpid", return_value=1):
            name = next_attempt().split()[0]
            if (child := os.fork()) == 0:
                os._exit(next_attempt().split()[0] == name)
        self.assertEqual(os.waitpid(child, 0)[1], 0)

    def test_it_keeps_to_the_cluster_that_first_answered(self) -> None:
        named = list[str | None]()

        def node_of(cluster: str, status: int = 200) -> Step:
            def step(h: BaseHTTPRequestHandler) -> None:
                named.append(h.headers["Keelhaul-Cluster"])
                h.send_response(status)
                h.send_header("Keelhaul-Cluster", cluster)
                h.end_headers()
                ack = {"position": 1, "token": 1, "duplicate": False, "reply": cluster}
                refusal = {"status": status, "code": "wrong_cluster", "detail": ""}
                h.wfile.write(json.dumps(ack if status == 200 else refusal).encode())

            return step

        ours, turned_away = node_of("ours"), node_of("theirs", 421)
        actor = self.serve(ours, node_of("theirs"), turned_away, ours, turned_away)
        self.assertEqual([actor.send("m").reply for _ in range(2)], ["ours"] * 2)
        with mock.patch("keelhaul._identity.REPLACED_AFTER", 0):
            with self.assertRaisesRegex(keelhaul.Problem, "wrong_cluster"):
                actor.send("m")
        self.assertEqual(named, [None] + ["ours"] * 4)

    def test_a_failure_that_bars_the_earlier_attempts_blocks_nothing(self) -> None:
        attempts = list[list[str]]()

        def fail(h: BaseHTTPRequestHandler) -> None:
            attempts.append(h.headers["Keelhaul-Attempt"].split())
            failure = {"status": 500, "code": "handler_failed", "detail": "", "settled": "settle" in attempts[-1]}
            answer(500, json.dumps(failure))(h)

        actor = self.serve(problem(503, "unavailable"), fail, fail, fail, OK)
        with self.assertRaisesRegex(keelhaul.Problem, "handler_failed"):
            actor.send("m", id="a")
        actor.send("m", id="b")
        self.assertEqual(self.ids, ["a", "a", "a", "a", "b"])
        self.assertEqual(attempts[0][0], attempts[1][0])
        self.assertLess(int(attempts[0][1]), int(attempts[1][1]))

    def test_a_failure_that_ends_an_earlier_calls_doubt_is_not_retried(self) -> None:
        def failed(settled: bool) -> Step:
            return answer(500, json.dumps({"status": 500, "code": "handler_failed", "detail": "", "settled": settled}))

        busy = problem(429, "overloaded", "60")
        actor = self.serve(problem(503, "unavailable"), busy, failed(False), failed(True), OK, OK)
        with self.assertRaises(keelhaul.Unknown):
            actor.send("m", id="a")
        actor.send("m", id="b")
        self.assertEqual("".join(self.ids), "aaaab")

    def test_a_watch_outlives_its_token(self) -> None:
        revoked = 'event: problem\ndata: {"status": 401, "code": "unauthenticated", "detail": ""}\n\n'
        streams = [answer(200, event(position) + revoked) for position in (1, 2)]
        turns = self.serve(*streams, problem(401, "unauthenticated")).watch(1)
        self.assertEqual([turn.position for turn in islice(turns, 2)], [1, 2])
        with self.assertRaisesRegex(keelhaul.Problem, "unauthenticated"):
            next(turns)

    def test_a_large_send_gets_longer_each_time_that_it_is_cut_off(self) -> None:
        now, given = [0.0], list[int]()

        def cut_off(h: BaseHTTPRequestHandler) -> None:
            given.append(int(h.headers["Keelhaul-Timeout-Ms"]))
            now[0] += given[-1] / 1000
            problem(503, "unavailable")(h)

        actor = self.serve(*[cut_off] * 8, OK, timeout=3600)
        with mock.patch("keelhaul._nodes.time") as clock:
            clock.monotonic = lambda: now[0]
            actor.send("m", "x" * 10**6)
        self.assertGreater(given[-1], 2 * given[0])

    def test_silence_does_not_make_an_attempt_outlast_it_by_much(self) -> None:
        now, healed = [0.0], 100

        def fetch(_node: object, _request: object, patience: float) -> Answer:
            if now[0] >= healed:
                return Answer({"position": 1, "token": 1, "duplicate": False, "reply": None}, 0, 0)
            now[0] += patience
            raise TimeoutError

        with mock.patch("keelhaul._nodes.time") as clock, mock.patch("keelhaul._exchange.Node.fetch", fetch):
            clock.monotonic = lambda: now[0]
            keelhaul.Client("http://node", timeout=10**9).actor("t", "k").send("m", "x" * 10**6)
        self.assertLess(now[0], healed + 7)

    def test_a_long_integer_is_read(self) -> None:
        digits = "7" * 5000
        turn = event(1).replace('"body": {}', f'"body": [{digits}, 1]')
        ack = f'{{"position": 1, "token": 1, "duplicate": false, "reply": {digits}}}'
        actor = self.serve(answer(200, ack), answer(200, turn))
        self.assertEqual(actor.send("m").reply, Decimal(digits))
        self.assertEqual(next(actor.watch(1)).body, [Decimal(digits), 1])

    def test_mistakes(self) -> None:
        with self.assertRaisesRegex(ValueError, "in the clear"):
            keelhaul.Client("http://127.0.0.1:1", token="secret")
        with self.assertRaisesRegex(ValueError, "space"):
            self.serve().send("m", id="a ")

    def test_a_message_over_a_limit_is_refused_before_it_can_be_in_doubt(self) -> None:
        actor = self.serve(OK)
        for id, body, code in [("", "", "invalid"), ("€" * 43, "", "invalid"), ("a", "€" * 2**19, "too_large")]:
            with self.assertRaisesRegex(keelhaul.Problem, code):
                actor.send("m", body, id=id)
        self.assertEqual(self.ids, [])
        actor.send("m", "x" * (2**20 - 2), id="x" * 128)
