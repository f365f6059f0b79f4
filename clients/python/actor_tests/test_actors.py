"""The library's behaviour, on a World."""

import collections
import dataclasses
import enum
import itertools
import math
import uuid
from datetime import datetime, timedelta, timezone, tzinfo
from typing import Annotated, Any
from unittest import TestCase

import pydantic
from pydantic import BaseModel, Field

from keelhaul import actors as kh
from keelhaul.actors._codec import Codec

HOUR = timedelta(hours=1)


class Nothing(BaseModel):
    pass


class Note(BaseModel):
    text: str = ""


class LongNote(Note):
    more: str = "lost"


class Desk(BaseModel):
    count: Annotated[int, Field(ge=0)] = 0
    rate: float | None = None
    note: Note = Note()
    extra: Any = None
    heard: list[str] = []


class WorldTest(TestCase):
    def setUp(self) -> None:
        self.desk = kh.Actor("desk", Desk)

    def world(self, *parts: Any) -> kh.World:
        w = kh.World(self.desk, *parts)
        self.addCleanup(w.close)
        return w


class Turns(WorldTest):
    def test_a_turn_happens_whole_or_not_at_all(self) -> None:
        items = self.desk.collection("items", int)

        @self.desk.on("end")
        def end(t: kh.Turn[Desk], m: Note) -> str:
            t.state.count += 1
            items.put(t, "k", 1)
            t.set_timer("t", HOUR, end, m)
            raise {"refuse": kh.Refuse, "early": kh.NotYet, "fail": KeyError}[m.text]("why")

        w = self.world()
        self.assertRaisesRegex(kh.Refusal, "^why$", w.send, end, "a", Note(text="refuse"))
        self.assertRaisesRegex(kh.NotYet, "^why$", w.send, end, "a", Note(text="early"))
        with self.assertRaisesRegex(kh.TurnFailed, "KeyError: 'why'$") as failed:
            w.send(end, "a", Note(text="fail"))
        self.assertIsInstance(failed.exception.__cause__, KeyError)
        self.assertEqual((w.read(self.desk, "a"), w.items(items, "a"), w.timers(self.desk, "a")), (Desk(), {}, {}))
        self.assertEqual([turn.refused for turn in w.history(self.desk, "a")], ["why"])

    def test_what_would_not_come_back_is_not_saved(self) -> None:
        wrong: list[tuple[str, Any]] = [
            ("count", -1), ("count", "1"), ("count", 1.5), ("count", 2**63), ("count", None), ("rate", math.nan),
            ("rate", math.inf), ("note", LongNote()), ("extra", (1, 2)), ("extra", {1: 2}), ("extra", datetime.now()),
            ("heard", ["\ud800"]),
        ]  # fmt: skip

        @self.desk.on("set")
        def assign(t: kh.Turn[Desk], m: int) -> None:
            setattr(t.state, *wrong[m])

        w = self.world()
        for i, case in enumerate(wrong):
            with self.subTest(ascii(case)):
                self.assertRaises(kh.TurnFailed, w.send, assign, "a", i)
        self.assertEqual(w.history(self.desk, "a"), [])

    def test_a_body_is_checked_by_both_sides(self) -> None:
        @self.desk.on("set")
        def assign(t: kh.Turn[Desk], m: Desk) -> Desk:
            return m

        w = self.world()
        for body, why in {
            '{"COUNT": 1}': 'the field "COUNT" is not declared',
            '{"count": "1"}': 'the field "count" takes an integer, not a string',
            '{"count": -1}': 'the field "count": Input should be greater than or equal to 0$',
        }.items():
            self.assertRaisesRegex(kh.TurnFailed, why, w.send_json, self.desk, "a", "set", body)
        self.assertEqual(w.send_json(self.desk, "a", "set", "{}"), Desk().model_dump())

    def test_timers_fire_repeat_and_end_with_their_actor(self) -> None:
        @self.desk.on("ring", internal=True)
        def ring(t: kh.Turn[Desk], m: Nothing) -> None:
            assert t.due
            t.state.heard.append(f"{t.due.hour} {t.now.hour} {t.beats} {t.position}")

        @self.desk.on("start")
        def start(t: kh.Turn[Desk], m: Nothing) -> None:
            t.set_timer("ring", t.now + HOUR, ring, m, every=HOUR)
            t.set_timer("never", HOUR, ring, m)
            t.cancel_timer("never")

        @self.desk.on("end")
        def end(t: kh.Turn[Desk], m: Nothing) -> int:
            t.end()
            return len(t.state.heard)

        w = self.world()
        w.send(start, "a", Nothing())
        w.advance(HOUR)
        w.outage(3 * HOUR)
        self.assertEqual(w.read(self.desk, "a").heard, ["1 1 1 2", "2 4 3 3"])
        self.assertEqual(w.timers(self.desk, "a"), {"ring": w.now + HOUR})
        self.assertEqual(w.send(end, "a", Nothing()), 2)
        self.assertEqual((w.read(self.desk, "a"), w.timers(self.desk, "a")), (Desk(), {}))

    def test_a_bad_key_refuses_and_an_unknown_message_fails(self) -> None:
        stray = kh.Message("desk", "stray", Nothing)

        @self.desk.on("pass")
        def pass_on(t: kh.Turn[Desk], m: Note) -> None:
            if m.text:
                t.send(stray, "b", Nothing())
            else:
                t.send(pass_on, "", m)

        w = self.world()
        self.assertRaisesRegex(kh.Refusal, "a key is 1 to 256 bytes", w.send, pass_on, "a", Note())
        self.assertRaisesRegex(kh.TurnFailed, 'has no message "stray"', w.send, pass_on, "a", Note(text="x"))


class Summer(tzinfo):
    """Has every hour twice, as a real zone has one each autumn."""

    def utcoffset(self, time: datetime | None) -> timedelta:
        return HOUR if time and time.fold else 2 * HOUR

    def dst(self, time: datetime | None) -> None: ...

    def tzname(self, time: datetime | None) -> None: ...


@dataclasses.dataclass
class Slot:
    at: datetime


class Rota(BaseModel):
    slots: dict[str, list[Slot]] = {}
    counts: list[dict[str, dict[str, int]] | None] = []
    extra: Any = None


class Values(TestCase):
    def round_trip(self, value: Rota) -> tuple[Rota, Rota]:
        """Returns what a turn that follows in the same frame starts from, and what one does that follows later."""
        rota = kh.Actor("rota", Rota)

        @rota.on("set")
        def assign(t: kh.Turn[Rota], m: Nothing) -> None:
            t.state = value

        with kh.World(rota) as w:
            w.send(assign, "a", Nothing())
            return rota._state.dump(value)[1], w.read(rota, "a")

    def test_a_dict_has_one_order_however_busy_its_actor_is(self) -> None:
        counts = {"z": {"\U0001f600": 1, "\uffff": 2, "B": 3, "a": 4}, "a": {}}
        soon, later = self.round_trip(Rota(counts=[None, counts], extra={"z": 0.1, "a": 10**30}))
        self.assertEqual(repr(soon), repr(later))
        self.assertEqual((list(later.counts[1] or ()), list(later.extra)), (["a", "z"], ["z", "a"]))

    def test_a_time_is_saved_in_the_hour_that_its_zone_repeats(self) -> None:
        times = [datetime(2030, 10, 27, 2, 30, tzinfo=Summer(), fold=fold) for fold in (0, 1)]
        value = Rota(slots={"night": [Slot(at) for at in times]})
        _, later = self.round_trip(value)
        self.assertEqual([slot.at.timestamp() for slot in later.slots["night"]], [at.timestamp() for at in times])
        value.extra = (1, 2)
        self.assertRaises(kh.TurnFailed, self.round_trip, value)

    def test_a_default_set_is_declared_alike_by_every_process(self) -> None:
        letters = enum.Enum("letters", {letter: letter for letter in "abcdefghijkl"})  # type: ignore[misc]
        inner = pydantic.create_model("Inner", names=(set[str], ...))
        state = pydantic.create_model("State", a=(set[letters], set(letters)), b=(inner, inner(names=set("abcdefgh"))))
        defaults = [field["default"] for field in Codec(state, "it").schema["properties"].values()]
        self.assertEqual(defaults, [list("abcdefghijkl"), {"names": list("abcdefgh")}])


class Exchanges(WorldTest):
    def setUp(self) -> None:
        super().setUp()

        @self.desk.on_answer("heard")
        def heard(t: kh.Turn[Desk], m: Note, answer: kh.Answer[Note]) -> None:
            error = answer.error
            t.state.heard.append(f"{m.text}: {type(error).__name__} {error}" if error else answer.reply.text)

        self.heard = heard

    def test_a_question_is_answered_refused_or_timed_out(self) -> None:
        @self.desk.on("echo")
        def echo(t: kh.Turn[Desk], m: Note) -> Note:
            if not m.text:
                raise kh.Refuse("say something")
            return m

        @self.desk.on("ask")
        def ask(t: kh.Turn[Desk], m: Note) -> None:
            t.ask(echo, "b", m, timeout=HOUR, then=self.heard(Note(text="asked")))

        w = self.world()
        w.send(ask, "a", Note(text="hello"))
        w.send(ask, "a", Note())
        w.delay(self.desk, "b")
        w.send(ask, "a", Note(text="late"))
        w.advance(HOUR)
        w.deliver(self.desk, "b")
        want = ["hello", "asked: Refusal say something", "asked: TimedOut no answer came in time"]
        self.assertEqual(w.read(self.desk, "a").heard, want)

    def test_a_call_keeps_its_key_until_it_has_an_end(self) -> None:
        post, keys = kh.Service("post", Note, Note), []

        @post.provide()
        async def attempt(key: str, request: Note) -> Note:
            keys.append(key)
            if request.text == "flaky" and len(keys) > 2:
                return request
            raise {"no": kh.Refuse, "closed": kh.NotSent}.get(request.text, OSError)("down")

        @self.desk.on("call")
        def call(t: kh.Turn[Desk], m: Note) -> None:
            deadline = HOUR if m.text == "slow" else None
            attempts = 2 if m.text == "closed" else 0
            t.call(post, m, then=self.heard(m), name=m.text, attempts=attempts, deadline=deadline, longest_wait=HOUR)

        @self.desk.on("cancel")
        def cancel(t: kh.Turn[Desk], m: Note) -> None:
            t.cancel_call(post, m.text)

        w = self.world(post)
        for text in ("flaky", "flaky", "no", "closed", "slow", "endless"):
            w.send(call, "a", Note(text=text))
            w.advance(2 * HOUR)
        w.send(cancel, "a", Note(text="endless"))
        self.assertEqual(len(set(keys[:3])), 1)
        self.assertEqual(
            w.read(self.desk, "a").heard,
            [
                "flaky",
                "flaky: Unanswered name_used",
                "no: Refusal down",
                "closed: Unanswered gave_up",
                "slow: Unanswered deadline, and the service may have acted",
                "endless: Unanswered cancelled, and the service may have acted",
            ],
        )


class Collections(WorldTest):
    def test_a_turn_sees_its_own_changes_over_the_saved_items(self) -> None:
        items, large = self.desk.collection("items", str), "x" * 40_000

        @self.desk.on("fill")
        def fill(t: kh.Turn[Desk], m: int) -> None:
            for i in range(m, m + 10):
                items.put(t, f"{i:02}", large)

        @self.desk.on("change")
        def change(t: kh.Turn[Desk], m: Nothing) -> list[str]:
            items.delete(t, "01")
            assert (items.get(t, "01"), items.get(t, "02"), items.count(t)) == (None, large, 19)
            items.put(t, "01\t", "")
            assert (items.get(t, "01\t"), items.count(t)) == ("", 20)
            return [key for key, _ in items.scan(t, "01", limit=17)]

        w = self.world()
        w.send(fill, "a", 0)
        w.send(fill, "a", 10)
        self.assertEqual(w.send(change, "a", Nothing()), ["01\t", *(f"{i:02}" for i in range(2, 18))])
        self.assertEqual(len(w.items(items, "a")), 20)

    def test_a_read_that_fails_cannot_be_swallowed(self) -> None:
        items = self.desk.collection("items", int)

        @self.desk.on("scan")
        def scan(t: kh.Turn[Desk], m: Nothing) -> None:
            try:
                items.scan(t, limit=1001)
            except BaseException:
                t.state.count = 1

        self.assertRaisesRegex(kh.Refusal, "take up to 1000", self.world().send, scan, "a", Nothing())

    def test_indexes_follow_turns(self) -> None:
        @self.desk.index("count")
        def count(state: Desk) -> int | None:
            return state.count or None

        @self.desk.index("due")
        def due(state: Desk) -> datetime:
            return datetime(2030, 1, 1, tzinfo=timezone(HOUR)) - state.count * HOUR

        @self.desk.on("set")
        def assign(t: kh.Turn[Desk], m: int) -> None:
            t.state.count = max(m, 0)
            if m < 0:
                t.end()

        w = self.world()
        for key, n in (("a", 10), ("b", 9), ("c", 0), ("d", 4), ("d", 11), ("e", 3), ("e", -1)):
            w.send(assign, key, n)
        self.assertEqual(w.find(self.desk, "count"), ["b", "a", "d"])
        self.assertEqual(w.find(self.desk, "due", gte=due(Desk(count=10))), ["a", "b", "c"])


class Before(BaseModel):
    euros: int = 0


@dataclasses.dataclass
class After:
    cents: int = 0


class Releases(TestCase):
    def test_a_rename_needs_a_migration_and_a_rollback_waits(self) -> None:
        old, new = kh.Actor("till", Before), kh.Actor("till", After)

        @old.on("add")
        def add_euros(t: kh.Turn[Before], m: int) -> None:
            t.state.euros += m

        @new.on("add")
        def add(t: kh.Turn[After], m: int) -> None:
            t.state.cents += 100 * m

        with kh.World(old) as w:
            w.send(add_euros, "a", 2)
            with self.assertRaisesRegex(kh.DeclarationError, '(?s)"euros" is gone.*declare a migration') as refused:
                w.deploy(new)
            self.assertNotIn("actor.", str(refused.exception))

            @new.migrate(1)
            def in_cents(before: Before) -> After:
                return After(100 * before.euros)

            @new.index("cents")
            def cents(state: After) -> int:
                return state.cents

            w.deploy(new)
            self.assertEqual((w.read(new, "a"), w.find(new, "cents", eq=200)), (After(200), ["a"]))
            w.send(add, "a", 1)
            w.send(add, "b", 1)
            self.assertEqual((w.read(new, "a"), w.read(new, "b")), (After(300), After(100)))
            w.deploy(old)
            self.assertRaisesRegex(kh.TurnFailed, "finish upgrading", w.send, add_euros, "a", 1)

    def test_mail_that_fails_is_parked_until_a_release_takes_it(self) -> None:
        till, divisor = kh.Actor("till", After), [0]

        @till.on("divide")
        def divide(t: kh.Turn[After], m: int) -> None:
            t.state.cents = m // divisor[0]

        @till.on("pass")
        def pass_on(t: kh.Turn[After], m: int) -> None:
            t.send(divide, "b", m)

        with kh.World(till) as w:
            w.allow_parking()
            w.send(pass_on, "a", 6)
            self.assertEqual([(p.to, p.failure[:17]) for p in w.parked()], [("till/b", "ZeroDivisionError")])
            divisor[0] = 2
            w.deploy(till)
            self.assertEqual((w.parked(), w.read(till, "b")), ([], After(3)))


class Private(BaseModel):
    _cache: int = 0


class Computed(BaseModel):
    @pydantic.computed_field  # type: ignore[prop-decorator]
    @property
    def total(self) -> int:
        return 0


class Open(BaseModel, extra="allow"):
    pass


class Tree(BaseModel):
    branches: list["Tree"] = []


class Declarations(TestCase):
    def test_a_type_that_could_lose_a_value_does_not_start(self) -> None:
        cases: list[tuple[Any, Any, str]] = [
            (int | str, 0, "state.f is a union"),
            (tuple[int, str], (0, ""), "state.f is a tuple"),
            (Tree, Tree(), r"state.f.branches\[\] contains itself"),
            (Open, Open(), "takes fields that it does not declare"),
            (Private, Private(), "Private has private attributes"),
            (Computed, Computed(), "Computed has a computed field"),
            (pydantic.SecretStr, ..., "would be saved as asterisks"),
            (dict[int, int], {}, "State.f has keys that are not strings"),
            (collections.OrderedDict[str, int], ..., "that JSON does not keep"),
            (collections.defaultdict[str, int], ..., "that JSON does not keep"),
            (collections.deque[int], ..., "that JSON does not keep"),
            (list[dict[str, int]], 5, "a default that does not fit"),
            (int, Field(0, exclude=True), "State.f is excluded"),
            (int, Field(0, validation_alias="g"), "under different names"),
            (uuid.UUID, Field(default_factory=uuid.uuid4), "a default that a function makes"),
            (int | None, 5, "its default must be null"),
            (int, ..., 'must be an object whose fields all have defaults.*"f" is missing'),
            (itertools.count, None, "cannot be stored|arbitrary_types_allowed"),
        ]
        for annotation, default, why in cases:
            with self.subTest(why), self.assertRaisesRegex((kh.DeclarationError, pydantic.PydanticUserError), why):
                kh.World(kh.Actor("a", pydantic.create_model("State", f=(annotation, default)))).close()

    def test_a_handler_must_be_plain_and_annotated(self) -> None:
        async def waits(t: kh.Turn[Desk], m: Note) -> None: ...

        def silent(t: kh.Turn[Desk], m: Note): ...  # type: ignore[no-untyped-def]

        def short(t: kh.Turn[Desk]) -> None: ...

        handlers: list[Any] = [waits, silent, short]
        for handler in handlers:
            self.assertRaises(kh.DeclarationError, kh.Actor("desk", Desk).on("m"), handler)
