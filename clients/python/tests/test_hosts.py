"""Finding hosts and batching, against servers that play a cluster."""

import itertools
import json
import socket
import ssl
import sys
import threading
import time
import unittest
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from queue import SimpleQueue
from types import FrameType
from typing import Any
from unittest import mock

import keelhaul
from keelhaul._batcher import Batcher
from keelhaul._connection import Connection
from keelhaul._exchange import Node, Rejected, Request
from keelhaul._hash import slice_of
from keelhaul._routes import Routes

Reply = tuple[int, Any]


def ack(id: str) -> dict[str, Any]:
    return {"status": 200, "position": 1, "token": 1, "duplicate": False, "reply": id}


def problem(status: int, code: str) -> dict[str, Any]:
    return {"status": status, "code": code, "detail": ""}


class FakeNode(ThreadingHTTPServer):
    """Acknowledges each id, unless a test says otherwise. It holds the id "held" until the gate opens."""

    request_queue_size = 128

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), Handler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.cluster, self.probes = "ours", 0
        self.table: Any = {"urls": {}, "shards": []}
        self.requests: list[tuple[list[str], int]] = []  # the ids of each, and the time that it was given
        self.reads = 0
        self.hosting = ""  # what it says that it hosts
        self.gate = threading.Event()
        self.results: dict[str, list[dict[str, Any]]] = {}  # for an id's first attempts
        self.batch_replies: list[Reply] = []  # for the first batches

    def result(self, id: str) -> dict[str, Any]:
        if id == "held":
            self.gate.wait()
        return self.results[id].pop(0) if self.results.get(id) else ack(id)


class Handler(BaseHTTPRequestHandler):
    server: FakeNode

    def do_GET(self) -> None:
        if self.path == "/v1/cluster/routes":
            self.reply(200, self.server.table)
        elif self.path.startswith("/v1/cluster"):
            self.server.probes += 1
            self.reply(200, {"id": self.server.cluster, "in_majority": True})
        else:
            self.server.reads += 1
            self.reply(200, {"position": 1, "state": self.server.url})

    def do_POST(self) -> None:
        node, batch = self.server, self.path == "/v1/batch"
        body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        ids = [send["id"] for send in body["sends"]] if batch else [self.headers["Idempotency-Key"]]
        node.requests.append((ids, int(self.headers["Keelhaul-Timeout-Ms"])))
        if batch and node.batch_replies:
            return self.reply(*node.batch_replies.pop(0))
        results = [node.result(id) for id in ids]
        self.reply(*((200, {"results": results}) if batch else (results[0]["status"], results[0])))

    def reply(self, status: int, document: Any) -> None:
        self.send_response(status)
        self.send_header("Retry-After", "60" if status in (200, 429) else "0")
        self.send_header("Keelhaul-Hosting", self.server.hosting)
        self.end_headers()
        self.wfile.write(json.dumps(document).encode())

    def log_message(self, *_: object) -> None:
        pass


def until(holds: Callable[[], object]) -> None:
    deadline = time.monotonic() + 60
    while not holds():
        assert time.monotonic() < deadline, "it never happened"
        time.sleep(0.002)


def table(*urls: str) -> Any:
    """Give each node an equal range of slices."""
    names = [f"n{i}" for i in range(len(urls))]
    shards = [{"shard": i + 1, "start": i * 2**14 // len(urls), "host": name, "replicas": names} for i, name in enumerate(names)]
    return {"urls": dict(zip(names, urls)), "shards": shards}


LOW, HIGH = "a", "b"  # keys of the type "t", in the two halves of the slices


class HostsTest(unittest.TestCase):
    def node(self) -> FakeNode:
        node = FakeNode()
        threading.Thread(target=node.serve_forever, args=(0.01,)).start()
        self.addCleanup(node.server_close)
        self.addCleanup(node.shutdown)
        return node

    def test_calls_leave_a_silent_host_once_another_has_taken_over_and_not_before(self) -> None:
        seed, other = self.node(), self.node()
        self.addCleanup(other.gate.set)
        seed.gate.set()
        seed.table = other.table = table(seed.url, other.url)
        actor = keelhaul.Client(seed.url, attempt_timeout=60, timeout=30).actor("t", HIGH)
        until(lambda: actor.read().state == other.url)
        probes = seed.probes
        with ThreadPoolExecutor() as pool:
            sent = pool.submit(actor.send, "m", id="held")
            until(lambda: other.requests and seed.probes >= probes + 3)
            self.assertEqual(seed.requests, [])

            seed.hosting = "node=n0&2=7"
            self.assertEqual(sent.result().reply, "held")  # in less than an attempt's time
        self.assertEqual([ids for ids, _ in seed.requests], [["held"]])

    def test_a_handshake_with_a_paused_node_can_be_interrupted(self) -> None:
        with socket.create_server(("127.0.0.1", 0)) as paused, ThreadPoolExecutor() as pool:
            connection = Connection(f"127.0.0.1:{paused.getsockname()[1]}", ssl.create_default_context(), 0)
            self.addCleanup(connection.close)
            connection.timeout = 60
            connecting = pool.submit(connection.connect)
            until(lambda: isinstance(connection.sock, ssl.SSLSocket))
            connection.interrupt()
            self.assertIsInstance(connecting.exception(30), OSError)

    def together(self, node: FakeNode, ids: str, body: Any = None) -> list[Future[keelhaul.Ack]]:
        """Send each id to an actor of its own while a request is under way, so that they gather."""
        client = keelhaul.Client(node.url, attempt_timeout=20)
        with (
            mock.patch("keelhaul._batcher.GAP", 3600),
            mock.patch("keelhaul._batcher.MAX_SENDS", len(ids)),
            ThreadPoolExecutor(1 + len(ids)) as pool,
        ):
            try:
                pool.submit(client.actor("t", "held").send, "m", id="held")
                until(lambda: node.requests)
                sends = [pool.submit(client.actor("t", id).send, "m", body, id=id) for id in ids]
                until(lambda: all(send.done() for send in sends))
            finally:
                node.gate.set()
        return sends

    def test_a_send_that_is_interrupted_anywhere_stops_no_later_one(self) -> None:
        for kind in (RuntimeError, KeyboardInterrupt):
            with self.subTest(kind.__name__):
                self.interrupt_everywhere(kind)

    def interrupt_everywhere(self, kind: type[BaseException]) -> None:
        watched = {"_actor.py", "_batcher.py", "_chain.py", "_lines.py"}
        left = 0  # of the points that the send may pass
        errors = dict[str, BaseException]()  # which keep their frames alive

        def interrupt(frame: FrameType, event: str, _: object) -> None:
            """A signal's handler runs as a function begins, or as one in C returns."""
            nonlocal left
            files = [Path(f.f_code.co_filename).name for f in (frame, frame.f_back) if f]
            if event in ("call", "c_return") and watched & set(files) and (left := left - 1) == 0:
                raise kind

        def two_sends(actor: keelhaul.Actor, id: str) -> None:
            try:
                sys.setprofile(interrupt)
                actor.send("m", id=id)
            except BaseException as error:
                errors[id] = error
            sys.setprofile(None)
            acks.put(actor.send("m"))

        node, acks = self.node(), SimpleQueue[keelhaul.Ack]()
        for point in itertools.count(1):
            left = point
            with keelhaul.Client(node.url) as client:
                threading.Thread(target=two_sends, args=(client.actor("t", "k"), str(point)), daemon=True).start()
                acks.get(timeout=60)
            if left > 0:
                break
        self.assertGreater(point, 30)
        applied = {id for ids, _ in node.requests for id in ids}
        in_doubt = (keelhaul.Unknown, KeyboardInterrupt)
        self.assertEqual([id for id, e in errors.items() if id in applied and not isinstance(e, in_doubt)], [])

    def test_a_batch_that_is_interrupted_as_it_ends_delays_no_later_one(self) -> None:
        batcher = Batcher(mock.Mock(), 0.5, 1)
        batcher._lock = lock = mock.MagicMock()
        lock.__enter__.side_effect = [None, None, KeyboardInterrupt, None, None]  # after the joining and its turn
        with self.assertRaises(KeyboardInterrupt):
            batcher.send(Request("/", entry=b"{}"), 10, time.monotonic() + 10)
        self.assertFalse(batcher._under_way)

    def test_callers_wait_on_the_queue_that_gevent_has_put_in_place(self) -> None:
        actor = keelhaul.Client(self.node().url).actor("t", "k")
        with mock.patch("queue.SimpleQueue", wraps=SimpleQueue) as patched:
            actor.send("m")
            self.assertEqual(patched.call_count, 3)  # its line's, and two of its batch
            with self.assertRaises(keelhaul.Error), mock.patch("keelhaul._nodes.Stream", side_effect=OSError):
                next(actor.watch())
            self.assertEqual(patched.call_count, 4)

    def test_a_send_that_is_interrupted_as_it_leaves_wakes_the_next(self) -> None:
        lines = keelhaul.Client(self.node().url).actor("t", "k")._process.get().lines
        successor = mock.Mock()

        class Interrupted(deque[Any]):
            def remove(self, turn: Any) -> None:
                super().remove(turn)
                raise KeyboardInterrupt

        def queue_up(line: Any, *_: object) -> None:
            line.turns = Interrupted([*line.turns, successor])

        with self.assertRaises(KeyboardInterrupt):
            lines._in_turn("t/k", time.monotonic() + 60, queue_up)
        successor.wakes.put.assert_called_once()

    def test_the_hash_is_the_nodes(self) -> None:
        for vector in json.loads((Path(__file__).parents[2] / "testdata/slices.json").read_bytes()):
            self.assertEqual(slice_of(vector["type"], vector["key"]), vector["slice"], vector)
        self.assertTrue(slice_of("t", LOW) < 2**13 <= slice_of("t", HIGH))

    def test_a_watch_asks_nodes_that_it_has_never_needed(self) -> None:
        seed = self.node()
        seed.table = table(seed.url, "http://stranger", "http://other")
        actor = keelhaul.Client(seed.url).actor("t", LOW)
        nodes = actor._process.get().nodes
        stranger_asked = threading.Event()

        def stream(node: Node, *_: object) -> mock.Mock:
            if node.url.geturl() == seed.url:
                raise ConnectionRefusedError
            if node.url.hostname == "stranger":
                stranger_asked.set()
                raise Rejected(401, keelhaul.Problem(401, "unauthenticated", ""), 0)
            stranger_asked.wait()
            return mock.Mock(next=7, recoveries=0, age=None)

        with mock.patch.object(Routes, "_probe"), mock.patch("keelhaul._nodes.Stream", stream):
            until(lambda: actor.read() and len(nodes._routes._nodes) == 3)
            self.assertEqual(nodes.next_turn(actor._get("/watch?peek=true")), (7, 0))

    def test_calls_find_the_host_and_follow_it(self) -> None:
        seed, other = self.node(), self.node()
        seed.table = table(seed.url, other.url)
        client = keelhaul.Client(seed.url, attempt_timeout=20)
        low, high = client.actor("t", LOW), client.actor("t", HIGH)
        with mock.patch("keelhaul._routes.TABLE_LIFE", 0):
            until(lambda: high.read().state == other.url)
            low.send("m", id="low")
            high.send("m", id="high")
            self.assertEqual((seed.requests, other.requests), ([(["low"], 15000)], [(["high"], 15000)]))

            other.results["next"] = [problem(503, "unavailable")]
            high.send("m", id="next")
            self.assertEqual((other.requests[-1][0], seed.requests[-1][0]), (["next"], ["next"]))

            seed.table = table(other.url, seed.url)
            until(lambda: (low.read().state, high.read().state) == (other.url, seed.url))

    def test_a_retry_does_not_wait_behind_all_first_attempts(self) -> None:
        node, others, fail = self.node(), 100, threading.Event()
        node.results["x"], result = [problem(503, "unavailable")], node.result

        def slow_to_fail(id: str) -> dict[str, Any]:
            fail.wait()
            return result(id)

        def arrived() -> int:
            return sum(ids.count("held") for ids, _ in node.requests)

        client = keelhaul.Client(node.url, timeout=120, attempt_timeout=60)
        with mock.patch.object(node, "result", slow_to_fail), ThreadPoolExecutor(1 + others) as pool:
            try:
                retried = pool.submit(client.actor("t", "x").send, "m", id="x")
                until(lambda: node.requests)
                for key in range(others):
                    pool.submit(client.actor("t", str(key)).send, "m", id="held")
                until(lambda: arrived() > 32)  # so the window is full
                fail.set()
                retried.result()
                self.assertLess(arrived(), others)
            finally:
                fail.set()
                node.gate.set()

    def test_no_call_goes_to_another_cluster(self) -> None:
        seed, stranger = self.node(), self.node()
        seed.table, stranger.cluster = table(stranger.url), "theirs"
        actor = keelhaul.Client(seed.url, attempt_timeout=20).actor("t", "k")
        until(lambda: actor.send("m") and actor.read() and stranger.probes >= 2)
        self.assertEqual((stranger.requests, stranger.reads), ([], 0))

    def test_a_node_is_soon_found_again_while_none_is_up(self) -> None:
        now, back = [0.0], 100.0

        def fetch(node: Node, *_: object) -> mock.Mock:
            if node.url.hostname == "seed" or now[0] < back:
                raise ConnectionRefusedError
            return mock.Mock(document={"id": "ours", "in_majority": True})

        routes = Routes(["http://seed"], lambda url: Node(url, mock.Mock(), lambda: None), 1)
        with (
            mock.patch.object(Node, "fetch", fetch),
            mock.patch("keelhaul._routes.time", mock.Mock(monotonic=lambda: now[0])),
            mock.patch("keelhaul._routes.random.uniform", lambda least, _: least),
            mock.patch("keelhaul._routes._in_background", lambda task: task()),
        ):
            routes._adopt("ours", {"n0": "http://other"}, [{"start": 0, "host": "n0"}])
            host = routes.host(0)
            while (node := routes.choose(host, set())) is not host.node:
                routes.lost(node)
                now[0] += 1
        self.assertLessEqual(now[0], back + 3)

    def test_a_table_cannot_lead_away_from_https(self) -> None:
        routes = Routes(["https://seed"], lambda url: Node(url, mock.Mock(), lambda: "secret"), 1)
        routes._adopt("ours", {"n0": "http://plain"}, [{"start": 0, "host": "n0"}])
        self.assertIsNone(routes.host(0).node)

    def test_each_send_of_a_batch_has_its_own_outcome(self) -> None:
        node = self.node()
        node.results = {
            "b": [problem(422, "refused")],
            "c": [problem(429, "overloaded")],
            "d": [problem(503, "unavailable"), problem(403, "forbidden")],
        }
        a, b, c, d = self.together(node, "abcd")
        self.assertEqual(a.result().reply, "a")
        errors = [type(send.exception()) for send in (b, c, d)]
        self.assertEqual(errors, [keelhaul.Refused, keelhaul.Unavailable, keelhaul.Unknown])
        # The batch had little time, so that a stuck actor could not hold it up, and the retry had all.
        requests = [(sorted(ids), ms) for ids, ms in node.requests[1:]]
        self.assertEqual(requests, [(list("abcd"), 500), (["d"], 15000)])

    def test_a_batch_that_fails_as_a_whole(self) -> None:
        for reply, error in [
            ((429, problem(429, "overloaded")), keelhaul.Unavailable),
            ((413, problem(413, "too_large")), keelhaul.Problem),  # each then goes alone, and is forbidden
            ((503, problem(503, "unavailable")), keelhaul.Unknown),
            ((502, "a proxy's page"), keelhaul.Unknown),
            ((200, {"results": [ack("a")]}), keelhaul.Unknown),
        ]:
            with self.subTest(reply):
                node = self.node()
                node.batch_replies, node.results = [reply], {id: [problem(403, "forbidden")] for id in "ab"}
                self.assertEqual([type(send.exception()) for send in self.together(node, "ab")], [error] * 2)

    def test_a_full_batch_leaves_and_a_large_send_goes_alone(self) -> None:
        for size, sizes in [(60_000, [9, 9]), (70_000, [1] * 18)]:
            node = self.node()
            self.together(node, "abcdefghijklmnopqr", "x" * size)
            self.assertEqual([len(ids) for ids, _ in node.requests[1:]], sizes)

    def test_an_actors_sends_travel_as_chains_and_only_a_spent_id_leaves_its_place(self) -> None:
        uncertain, rejected = problem(503, "unavailable"), problem(400, "invalid")
        stories: list[tuple[dict[str, list[dict[str, Any]]], str, str]] = [
            ({}, "held bcd", "b c d"),
            ({"c": [problem(422, "refused")]}, "held bcd", "b Refused d"),
            ({"c": [uncertain], "d": [uncertain]}, "held bcd c d", "b c d"),
            ({"c": [rejected, rejected], "d": [problem(425, "predecessor_missing")]}, "held bcd c d", "b Problem d"),
            ({"c": [uncertain, rejected, rejected, rejected], "d": [uncertain]}, "held bcd c c c", "b Unknown Unknown"),
        ]
        for results, requests, outcomes in stories:
            node = self.node()
            node.results = results
            actor = keelhaul.Client(node.url, attempt_timeout=20).actor("t", "k")
            lines, sends = actor._process.get().lines, list[Future[keelhaul.Ack]]()
            with mock.patch.multiple("keelhaul._chain", TRIP_TIME=3600, REST=10**6), ThreadPoolExecutor(4) as pool:
                try:
                    sends.append(pool.submit(actor.send, "m", id="held"))
                    until(lambda: node.requests)
                    for id in "bcd":
                        sends.append(pool.submit(actor.send, "m", id=id))
                        until(lambda: lines.unsettled(actor._path, [id]))
                finally:
                    node.gate.set()
            ends = [type(send.exception()).__name__ if send.exception() else send.result().reply for send in sends[1:]]
            self.assertEqual((" ".join("".join(ids) for ids, _ in node.requests), " ".join(ends)), (requests, outcomes))
