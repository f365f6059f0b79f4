"""The rules that hold for every call, each over a table of them."""

import hashlib
import json
import threading
import time
import unittest
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from itertools import product
from typing import Any
from unittest import mock

import keelhaul
from keelhaul import Client
from keelhaul._batcher import Batcher
from keelhaul._errors import problem_of
from keelhaul._exchange import Rejected

HISTORY = "Keelhaul-Seen-History"
ACK = {"status": 200, "position": 1, "token": 1, "duplicate": False, "reply": None}
UNRELATED = {"id": "z", "key": "other"}  # no pointers could make it the same as another event

Call = Callable[[Client, str, float], object]  # with a text and a time-out
SENDS: dict[str, Call] = {
    "send": lambda c, id, timeout: c.actor("t", "k").send("m", {"id": id, "key": "k"}, id=id, timeout=timeout),
    "erase": lambda c, id, timeout: c.actor("t", "k").erase(id=id, timeout=timeout),
    "webhook": lambda c, id, timeout: c.webhook("t", "m").send({"id": id, "key": "k"}, timeout=timeout),
    "another": lambda c, id, timeout: c.webhook("t", "other").send({"id": id, "key": "k"}, timeout=timeout),
}
READS: dict[str, Call] = {
    "read": lambda c, text, timeout: c.actor("t", text).read(timeout=timeout),
    "pending": lambda c, text, timeout: c.actor(text, "k").pending(timeout=timeout),
    "items": lambda c, text, timeout: list(c.actor("t", "k").items("c", after=text, timeout=timeout)),
    "history": lambda c, text, timeout: list(c.actor("t", text).history(timeout=timeout)),
    "watch": lambda c, text, timeout: next(c.actor("t", text).watch(timeout=timeout)),
    "list": lambda c, text, timeout: list(c.list("t", prefix=text, timeout=timeout)),
    "find": lambda c, text, timeout: c.find("t", "i", gt=text, timeout=timeout).count(),
    "look-up": lambda c, text, timeout: c.webhook("t", text).send({}, timeout=timeout),
}


def problem(status: int, code: str, **more: object) -> dict[str, Any]:
    return {"status": status, "code": code, "detail": "", **more}


class CallsTest(unittest.TestCase):
    def client(self) -> Client:
        """Start a node that applies whatever is sent, unless the test says otherwise. After a 429 a call gives up."""
        self.applied, self.paths = list[str](), list[str]()
        self.before: Callable[[str], object] = lambda path: None
        self.results: list[dict[str, Any]] = []  # of the next sends
        self.document: dict[str, Any] = dict(status=200, id_from="/id", key_from="/key", count=0, turns=[], cursor="c")
        self.history, self.heeded = "1", HISTORY
        test = self

        class Handler(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                self.rfile.read(int(self.headers.get("Content-Length", 0)))
                test.paths.append(self.path)
                test.before(self.path)
                result = test.document
                if id := self.headers["Idempotency-Key"]:
                    result = test.results.pop(0) if test.results else ACK
                    if self.headers.get(test.heeded, test.history) != test.history:
                        result = problem(421, "wrong_cluster")
                    test.applied += [id] if result is ACK else []
                with suppress(OSError):
                    self.send_response(result["status"])
                    self.send_header("Retry-After", "60")
                    if id:
                        self.send_header(HISTORY, test.history)
                    self.end_headers()
                    self.wfile.write(json.dumps(result).encode())

            do_GET = do_POST

            def log_message(self, *_: object) -> None:
                pass

        server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        self.addCleanup(server.server_close)
        self.addCleanup(server.shutdown)
        return Client(f"http://127.0.0.1:{server.server_port}", attempt_timeout=30)

    def test_no_send_overtakes_a_webhook_that_is_looked_up(self) -> None:
        for name, send in SENDS.items():
            with self.subTest(name), ThreadPoolExecutor() as pool:
                client, asked = self.client(), threading.Event()

                def slowly(path: str, asked: threading.Event = asked) -> None:
                    if not asked.is_set():
                        asked.set()
                        time.sleep(0.1)

                self.before = slowly
                first = pool.submit(SENDS["webhook"], client, "a", 30)
                asked.wait()
                send(client, "b", 30)
                first.result()
                self.assertEqual(self.applied, ["a", "b"])

    def test_a_new_webhook_has_the_pointers_of_the_latest_deploy(self) -> None:
        client = self.client()
        for pointer in "/old", "/new":
            self.document["id_from"] = pointer
            client.webhook("t", "m").send({"old": "a", "new": "b", "key": "k"})
        self.assertEqual(self.applied, ["a", "b"])

    def test_new_webhooks_are_looked_up_side_by_side(self) -> None:
        client, both = self.client(), threading.Barrier(2, timeout=10)
        self.before = lambda path: path.startswith("/v1/webhooks/") and both.wait()
        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda id: SENDS["webhook"](client, id, 15), "ab"))
        self.assertCountEqual(self.applied, "ab")

    def test_a_webhooks_first_calls_share_one_look_up(self) -> None:
        hook = self.client().webhook("t", "m")
        self.before = lambda path: time.sleep(0.2 if path.startswith("/v1/webhooks/") else 0)
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda id: hook.send({"id": id, "key": "k"}), "abcdefgh"))
        self.assertCountEqual(self.applied, "abcdefgh")
        self.assertEqual(self.paths.count("/v1/webhooks/t/m"), 1)

    def test_every_kind_of_repeat_shares_the_doubt(self) -> None:
        for first, repeat in product(SENDS, SENDS):
            with self.subTest(first=first, repeat=repeat):
                client = self.client()
                self.results = [problem(503, "unavailable"), *[problem(429, "overloaded")] * 3]
                self.assertRaises(keelhaul.Unknown, SENDS[first], client, "a", 30)
                self.document = problem(429, "overloaded")
                self.assertRaises(keelhaul.Unknown, SENDS[repeat], client, "a", 30)
                if repeat in ("send", "erase"):
                    self.assertRaises(keelhaul.Unavailable, SENDS[repeat], client, "b", 30)
                self.assertRaises(keelhaul.Unavailable, client.webhook("t", "m").send, UNRELATED)

    def test_a_message_keeps_its_place_once_a_repeat_is_told_unknown(self) -> None:
        client, send, errors = self.client(), SENDS["send"], list[type]()

        def repeat(_: str) -> None:
            try:
                send(client, "a", 0.01)
            except keelhaul.Error as error:
                errors.append(type(error))

        self.before, self.results = repeat, [problem(429, "overloaded")]
        self.assertRaises(keelhaul.Error, send, client, "a", 30)
        self.before = lambda path: None
        send(client, "b", 30)
        self.assertEqual((errors, self.applied), ([keelhaul.Unknown], ["a", "b"]))

    def test_a_message_keeps_its_place_though_all_its_calls_give_up_before_an_attempt(self) -> None:
        kinds = "send", "webhook"
        for ahead, first, repeat in product(kinds, kinds, kinds):
            with self.subTest(ahead=ahead, first=first, repeat=repeat), ThreadPoolExecutor() as pool:
                client, asked, answer = self.client(), threading.Event(), threading.Event()
                slow = "/v1/webhooks/" if ahead == "webhook" else "/v1/actors/"

                def hold(path: str) -> None:
                    if path.startswith(slow):
                        asked.set()
                        answer.wait(20)

                self.before = hold
                head = pool.submit(SENDS[ahead], client, "x", 30)
                asked.wait()
                errors = list[type]()
                while keelhaul.Unknown not in errors and not head.done():  # until the two have overlapped
                    calls = [pool.submit(SENDS[kind], client, "a", 0.1) for kind in (first, repeat)]
                    errors = [type(call.exception()) for call in calls]
                answer.set()
                head.result()
                SENDS["send"](client, "b", 30)
                self.assertIn(keelhaul.Unknown, errors)
                self.assertEqual(self.applied, ["x", "a", "b"])

    def test_a_webhook_does_not_deny_an_event_that_an_equal_call_may_apply(self) -> None:
        client, asked, answer = self.client(), threading.Event(), threading.Event()

        def hold(path: str) -> None:
            asked.set()
            answer.wait(20)

        self.before = hold
        with ThreadPoolExecutor() as pool:
            patient = pool.submit(SENDS["webhook"], client, "a", 30)
            asked.wait()
            self.assertRaises(keelhaul.Unavailable, client.webhook("t", "m").send, UNRELATED, timeout=0.02)
            with self.assertRaises(keelhaul.Unknown) as told:
                SENDS["webhook"](client, "a", 0.02)
            self.assertRaises(keelhaul.Unknown, SENDS["send"], client, "a", 0.02)
            answer.set()
            patient.result()
        client.webhook("t", "m").send({"id": "a", "key": "k"}, id=told.exception.id)
        self.assertEqual(set(self.applied), {"a"})

    def test_a_webhook_does_not_deny_an_event_that_a_call_in_another_spelling_may_apply(self) -> None:
        unknown, denied = keelhaul.Unknown, keelhaul.Unavailable
        spellings = {
            b'{"id": "a", "key": "k",  "n": 5}': unknown,
            b'{"n":5.0,"key":"\\u006b","id":"a"}': unknown,
            b'{"id":"a","key":"k","n":5,"new":[0,"",null,false]}': unknown,
            b'{"id":"a","key":"k","n":5,"attempt":2}': unknown,
            b'{"id":"a","key":"k","n":6}': unknown,
            b'{"id":"b","key":"other","n":6}': denied,
        }
        asked, answer = threading.Event(), threading.Event()

        def hold(path: str) -> None:
            asked.set()
            answer.wait()

        for (body, told), (key, id) in product(spellings.items(), [(None, None), ("k", "a")]):
            with self.subTest(body=body, id=id), ThreadPoolExecutor() as pool:
                hook, self.before = self.client().webhook("t", "m"), hold
                asked.clear()
                answer.clear()
                patient = pool.submit(hook.send, {"id": "a", "key": "k", "n": 5}, key=key, id=id, timeout=60)
                asked.wait()
                try:
                    self.assertRaises(unknown if id else told, hook.send, body, key=key, id=id, timeout=0.02)
                finally:
                    answer.set()
                patient.result()
                self.assertEqual(self.applied, ["a"])

    def test_a_webhook_that_knows_its_pointers_denies_an_event_with_another_id_or_key(self) -> None:
        hook, asked, answer = self.client().webhook("t", "m"), threading.Event(), threading.Event()
        hook.send(UNRELATED)

        def hold(path: str) -> None:
            asked.set()
            answer.wait()

        self.before = hold
        with ThreadPoolExecutor() as pool:
            patient = pool.submit(hook.send, {"id": "a", "key": "k", "n": 5}, timeout=60)
            asked.wait()
            try:
                self.assertRaises(keelhaul.Unavailable, hook.send, {"id": "b", "key": "k", "n": 5}, timeout=0.02)
                self.before, self.results = lambda path: None, [problem(429, "overloaded")]
                self.assertRaises(keelhaul.Unavailable, hook.send, {"id": "a", "key": "third", "n": 5}, timeout=30)
            finally:
                answer.set()
            patient.result()
        self.assertEqual(self.applied, ["z", "a"])

    def test_a_kept_webhook_calls_no_sound_event_invalid_after_a_deploy(self) -> None:
        client, body = self.client(), {"id": "a", "new": "b", "newer": "c", "key": "k"}
        hook = client.webhook("t", "m")
        otherwise = problem(400, "invalid", detail='the message takes its id from /new in its body, but it was sent with "a"')
        hook.send(body)
        self.document["id_from"], self.results = "/new", [otherwise]
        hook.send(body)
        self.document["id_from"] = "/newer"
        hook.send({"newer": "c", "key": "k"})
        self.assertEqual(self.applied, ["a", "b", "c"])
        self.results = [otherwise, problem(400, "invalid")]  # from a node of another release, and for a bad event
        self.assertRaises(keelhaul.Unavailable, hook.send, body)
        self.assertRaises(keelhaul.Problem, hook.send, body)

    def test_no_send_passes_those_that_a_forced_recovery_may_have_lost(self) -> None:
        client = self.client()
        SENDS["send"](client, "a", 30)
        self.history = "2"
        for send in SENDS.values():
            self.assertRaisesRegex(keelhaul.Problem, "wrong_cluster", send, client, "b", 5)
        self.assertEqual(self.applied, ["a"])

    def test_no_send_passes_lost_ones_on_a_node_of_an_earlier_release(self) -> None:
        client = self.client()
        SENDS["send"](client, "a", 30)
        self.history, self.heeded = "2", "Keelhaul-History"
        for send in SENDS.values():
            self.assertRaises(keelhaul.Error, send, client, "b", 5)
        self.assertEqual(self.applied, ["a"])

    def test_every_call_ends_at_its_time_out(self) -> None:
        over = threading.Event()
        self.addCleanup(over.set)
        feed: Call = lambda c, type, timeout: next(c.feed(type, start="now", timeout=timeout))
        for name, call in {**SENDS, **READS, "feed": feed}.items():
            with self.subTest(name):
                client, began = self.client(), time.monotonic()
                self.before = lambda path: over.wait(20)
                self.assertRaises(keelhaul.Error, call, client, "a", 0.02)
                self.assertLess(time.monotonic() - began, 15)

    def test_an_argument_that_fits_no_url_is_refused(self) -> None:
        client = self.client()
        for name, call in READS.items():
            with self.subTest(name):
                self.assertRaisesRegex(keelhaul.Problem, "invalid.*URL", call, client, "я" * 8000, 1)

    def test_a_long_text_is_sought_by_its_hash(self) -> None:
        text = ("x" + "я" * 8000).encode()
        self.client().find("t", "i", eq=text.decode()).count()
        self.assertIn(f"?eq_hashed={text[:256].hex()}{hashlib.sha256(text).hexdigest()}&", self.paths[0])

    def test_a_listing_keeps_to_its_prefix_on_a_node_that_ignores_it(self) -> None:
        client = self.client()
        self.document["actors"] = [{"key": key, "position": 1} for key in ("other/1", "acme/1")]
        self.assertEqual([actor.key for actor in client.list("t", prefix="acme/")], ["acme/1"])

    def test_a_feed_from_now_begins_at_once_or_not_at_all(self) -> None:
        client = self.client()
        self.assertEqual(next(client.feed("t", start="now")).cursor, "c")
        self.document = problem(503, "unavailable")
        self.assertRaisesRegex(keelhaul.Unavailable, "could skip turns", next, client.feed("t", start="now", timeout=5))

    def test_a_feed_gives_a_states_version_beside_the_state(self) -> None:
        client, actor = self.client(), dict(type="t", key="k", state={}, state_position=1)
        self.document["actors"] = [actor, {**actor, "state_version": 2}]
        self.assertEqual([change.state_version for change in next(client.feed("t", start="copy")).changes], [0, 2])

    def test_an_early_message_in_doubt_blocks_nothing_though_it_is_retried_in_a_batch(self) -> None:
        actor, early = self.client().actor("t", "k"), problem(409, "not_yet", settled=True)
        self.results = [problem(503, "unavailable"), problem(429, "overloaded"), early]
        self.assertRaises(keelhaul.Unknown, actor.send, "m", id="early")
        alone = Batcher.send

        def batched(batcher: Batcher, request: Any, *times: float) -> Any:
            if request.id == "early":
                raise Rejected(409, problem_of(early), 0)
            return alone(batcher, request, *times)

        with mock.patch.object(Batcher, "send", batched):
            actor.send("m", id="open")
        self.assertEqual((self.applied, self.results), (["open"], []))
