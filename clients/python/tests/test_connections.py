"""Connections that are far, closed or scarce."""

import math
import socket
import threading
import time
import unittest
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from unittest import mock

import keelhaul
from keelhaul._distance import Distance
from keelhaul._exchange import Node, Request
from keelhaul._window import FIRST, Window

ANSWER = b'{"position": 1, "state": {}, "token": 1, "duplicate": false, "reply": null}'
FORBIDDEN = b'{"status": 403, "code": "forbidden", "detail": ""}'


class ConnectionsTest(unittest.TestCase):
    def serve(self, delay: float = 0) -> str:
        """Answer anything after a delay, and keep the connection."""
        self.connections = connections = list[socket.socket]()

        class Handler(BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def do_GET(self) -> None:
                self.rfile.read(int(self.headers.get("Content-Length", 0)))
                connections.append(self.connection)
                time.sleep(delay)
                with suppress(OSError):
                    self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%b" % (len(ANSWER), ANSWER))

            do_POST = do_GET

        return self.listen(Handler)

    def listen(self, handler: type[BaseHTTPRequestHandler]) -> str:
        self.server = ThreadingHTTPServer(("127.0.0.1", 0), handler)
        threading.Thread(target=self.server.serve_forever, args=(0.01,)).start()
        self.addCleanup(self.server.server_close)
        self.addCleanup(self.server.shutdown)
        return f"http://127.0.0.1:{self.server.server_port}"

    def test_a_far_node_gets_more_time(self) -> None:
        with keelhaul.Client(self.serve(delay=0.3), attempt_timeout=0.2) as client:
            self.assertEqual(client.actor("t", "k").send("m").position, 1)

    def test_a_slow_node_gets_no_more_time_than_a_near_one(self) -> None:
        actor = keelhaul.Client(["http://a", "http://b"]).actor("t", "k")
        slow, near = actor._process.get().nodes._routes._nodes.values()
        now, given = [0.0], list[float]()

        def answer(node: Node, _: Request, patience: float, __: float) -> tuple[mock.Mock, mock.Mock]:
            given.append(patience)
            if node is slow:
                near.open(Request("/"), 2, 2)
                now[0] += 6
            return mock.Mock(), mock.Mock()

        with mock.patch.object(Node, "_open", answer), mock.patch("time.monotonic", lambda: now[0]):
            slow._measure()
            given.clear()
            slow.open(Request("/"), 2, 2)
        self.assertEqual(given[0], 2)

    def test_a_stream_keeps_no_old_pause_as_distance(self) -> None:
        distance = Distance()
        distance.seconds = 15
        connection, response = Node(self.serve(), mock.Mock(), lambda: None, None, distance).open(Request("/"), 30, 30)
        self.addCleanup(connection.close)
        self.addCleanup(response.close)
        self.assertLess(connection.sock.gettimeout() or math.inf, 30 + 15)

    def test_a_closed_connection_puts_no_message_in_doubt(self) -> None:
        with keelhaul.Client(self.serve(), attempt_timeout=30) as client:
            actor = client.actor("t", "k")
            actor.send("m")
            self.server.shutdown()
            self.server.socket.close()
            self.connections[0].shutdown(socket.SHUT_RDWR)
            for node in actor._process.get().nodes._routes._nodes.values():
                node._idle[0].sock.recv(1, socket.MSG_PEEK)  # until the news has come
            with self.assertRaises(keelhaul.Unavailable):
                actor.send("m", timeout=0.2)

    def test_a_send_that_is_lost_with_a_kept_connection_is_not_repeated_unseen(self) -> None:
        ends = ["acknowledged", "lost", "refused"]  # the refusal says nothing of the attempt before it

        class Handler(BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def do_POST(self) -> None:
                self.rfile.read(int(self.headers["Content-Length"]))
                if (end := ends.pop(0)) == "lost":
                    self.close_connection = True
                    return
                status, body = (200, ANSWER) if end == "acknowledged" else (403, FORBIDDEN)
                self.wfile.write(b"HTTP/1.1 %d -\r\nContent-Length: %d\r\n\r\n%b" % (status, len(body), body))

        with keelhaul.Client(self.listen(Handler), attempt_timeout=30) as client:
            actor = client.actor("t", "k")
            actor.send("m")
            self.assertRaises(keelhaul.Unknown, actor.send, "m")
        self.assertEqual(ends, [])

    def test_a_watch_asks_again_on_the_same_connection(self) -> None:
        """A far client whose every question paid for the handshakes would always be too late."""
        ports, ages = list[int](), iter([0, 0, 60_000])

        class Handler(BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def do_GET(self) -> None:
                ports.append(self.client_address[1])
                head = b"HTTP/1.1 200 OK\r\nKeelhaul-Looked-Back: true\r\nKeelhaul-Age-Ms: %d\r\n" % next(ages)
                time.sleep(0.3)
                self.wfile.write(head + b"Content-Length: 7\r\n\r\nid: 6\n\n")

        with keelhaul.Client(self.listen(Handler)) as client:
            actor = client.actor("t", "k")
            self.assertEqual(actor._process.get().nodes.next_turn(actor._get("/watch?peek=true")), (7, 0))
        self.assertEqual(ports, ports[:1] * 3)

    def test_a_crowd_of_watches_asks_few_nodes_each(self) -> None:
        watches, asked, answer = 30, Counter[Node](), threading.Event()
        arrived, lock = threading.Semaphore(0), threading.Lock()

        def stream(node: Node, *_: object) -> mock.Mock:
            with lock:
                asked[node] += 1
            arrived.release()
            answer.wait()
            return mock.Mock(next=7, recoveries=0, age=None)

        with mock.patch("keelhaul._exchange.MAX_SPARE_ASKS", 2):
            actor = keelhaul.Client(["http://a", "http://b", "http://c"]).actor("t", "k")
        nodes, peek = actor._process.get().nodes, actor._get("/watch?peek=true")
        with mock.patch.multiple("keelhaul._nodes", Stream=stream, SPARE_ASK_WAIT=600), ThreadPoolExecutor(watches) as pool:
            starts = [pool.submit(nodes.next_turn, peek) for _ in range(watches)]
            for _ in range(watches):
                arrived.acquire()
            time.sleep(0.1)  # for any that are too many
            under_way = sum(asked.values())
            answer.set()
        self.assertLessEqual(under_way, watches + 3 * 2)
        self.assertEqual({start.result() for start in starts}, {(7, 0)})

    def test_a_call_gets_past_a_queue_of_calls_that_hang(self) -> None:
        window, queued = Window(), 10
        for _ in range(FIRST):
            window.enter(0, 0)
        with mock.patch("keelhaul._window.STUCK_AFTER", 3600), ThreadPoolExecutor(queued) as pool:
            calls = []
            for i in range(queued):
                calls.append(pool.submit(window.enter, time.monotonic() + 60, 0))
                while len(window._waiting) <= i:
                    time.sleep(0.001)
            with mock.patch("keelhaul._window.STUCK_AFTER", 0.01):
                with window._lock:
                    window._wake()
                places = [call.result() for call in calls]
        self.assertEqual((places[0], places[-1]), (FIRST + 1, FIRST + 2))
