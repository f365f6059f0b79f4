"""What only Python's types can do to a value, on its way out and on its way back."""

import copy
import dataclasses
import enum
import functools
import pickle
from collections import defaultdict
from datetime import datetime, time, timedelta, timezone
from decimal import Decimal
from typing import Annotated, Any, Generic, TypeVar
from unittest import TestCase
from uuid import UUID

import pydantic
from pydantic import AfterValidator, BaseModel, ConfigDict, Field, PlainSerializer, RootModel, ValidationError
from pydantic.alias_generators import to_camel
from pydantic_core import from_json, to_json
from typing_extensions import TypedDict

from keelhaul import actors as kh
from keelhaul.actors._codec import Codec, Unsaveable

T = TypeVar("T")
FINE = '"2030-01-02T03:04:05.123456789+02:00"'


class Entity(BaseModel, frozen=True):
    id: int

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Entity) and self.id == other.id

    def __hash__(self) -> int:
        return self.id


class Priced(Entity, frozen=True):
    cents: int = 900


@dataclasses.dataclass
class Queued:
    rank: int = 0
    job: Any = dataclasses.field(default=None, compare=False)


@dataclasses.dataclass(eq=False)
class Basket:
    fees: list[int] = dataclasses.field(default_factory=list)

    def __post_init__(self) -> None:
        self.count = len(self.fees)

    @functools.cached_property
    def total(self) -> int:
        return sum(self.fees)


class Box(BaseModel, Generic[T]):
    item: T


@dataclasses.dataclass(frozen=True, slots=True)
class Leg:
    left_at: datetime


class Trip(BaseModel, frozen=True, alias_generator=to_camel):
    all_legs: tuple[Leg, ...]


class Stamp(TypedDict):
    at: datetime | None


class Tagged(BaseModel):
    cents: int = 0

    @pydantic.model_serializer(mode="wrap")
    def with_tag(self, write: Any) -> dict[str, Any]:
        return {"tag": "v1", **write(self)}


class Hiding(BaseModel):
    debt: int = 0

    @pydantic.model_serializer(mode="wrap")
    def as_it_is(self, write: Any) -> dict[str, Any]:
        return dict(write(self))


class Renaming(Tagged):
    @pydantic.model_validator(mode="before")
    @classmethod
    def from_owed(cls, given: dict[str, Any]) -> dict[str, Any]:
        return {"cents" if name == "owed" else name: value for name, value in given.items()}


class Trimmed(BaseModel):
    model_config = ConfigDict(str_strip_whitespace=True, str_to_lower=True)
    email: str


class Checked(BaseModel):
    fees: set[int]

    @pydantic.model_validator(mode="after")
    def check(self) -> "Checked":
        return self


class Lenient(enum.Enum):
    OTHER = "other"

    @classmethod
    def _missing_(cls, value: object) -> "Lenient":
        return cls.OTHER


class Tier(enum.Enum):
    OTHER = "other"
    TOP = "top"

    @classmethod
    def _missing_(cls, value: object) -> "Tier":
        return cls.OTHER


class Flag(BaseModel, frozen=True):
    kind: Lenient


class ByValue(BaseModel, Generic[T]):
    model_config = ConfigDict(use_enum_values=True)
    item: T


class BesideAnEnum(BaseModel):
    model_config = ConfigDict(use_enum_values=True)
    kind: Lenient
    note: Annotated[str, AfterValidator(lambda _: "other")]


AsFloat = Annotated[Decimal, PlainSerializer(float, when_used="json")]
SortedFees = Annotated[set[int], PlainSerializer(lambda fees: sorted(fees), return_type=list[int])]


class Saves(TestCase):
    def test_no_equality_passes_for_proof(self) -> None:
        misspelt = Queued()
        misspelt.rnak = 1  # type: ignore[attr-defined]
        for declared, value in (
            (Entity, Priced(id=1)),
            (set[Entity], {Priced(id=1)}),
            (dict[str, list[Entity]], {"a": [Entity(id=1), Priced(id=2)]}),
            (Queued, Queued(job={7: Decimal("1.50")})),
            (Queued, Queued(job=Entity(id=1))),
            (list[Queued], [misspelt]),
            (Entity, Entity(id=1).model_copy(update={"di": 2})),
        ):
            with self.subTest(repr(value)):
                self.assertRaises(Unsaveable, Codec(declared, "it").dump, value)

    def test_ordinary_values_are_saved(self) -> None:
        basket = Basket([1])
        self.assertEqual(basket.total, 1)
        basket.fees.append(2)
        for declared, value, text in (
            (Basket, basket, '{"fees":[1,2]}'),
            (list[float], [1, 2.5], "[1.0,2.5]"),
            (dict[str, int], defaultdict(int, b=1, a=2), '{"a":2,"b":1}'),
            (set[Entity], {Entity(id=1)}, '[{"id":1}]'),
            (Box[int], Box[int](item=1), '{"item":1}'),
            (RootModel[list[int]], RootModel[list[int]]([1]), "[1]"),
            (Tagged, Tagged(cents=1), '{"cents":1,"tag":"v1"}'),
        ):
            with self.subTest(repr(value)):
                codec: Codec[Any] = Codec(declared, "it")
                self.assertEqual(from_json(codec.dump(value)[0]), from_json(text))
                self.assertEqual(from_json(codec.dump(codec.load(text.encode()))[0]), from_json(text))


class Loads(TestCase):
    def test_what_a_type_would_change_by_itself_is_not_loaded(self) -> None:
        for declared, text, why in (
            (set[int], "[5,5,1]", "repeats"),
            (frozenset[int | None], "[null,5,null]", "repeats"),
            (set[Decimal], '["1.0","1.00"]', "repeats"),
            (Checked, '{"fees":[5,5]}', "repeats"),
            (dict[str, list[Box[set[str]]]], '{"a":[{"item":["x","x"]}]}', "repeats"),
            (Decimal, '"007"', "otherwise by Decimal"),
            (Box[UUID], '{"item":"0000000000000000000000000000000A"}', "otherwise by UUID"),
            (list[Lenient], '["other","new"]', "otherwise by Lenient"),
            (set[Lenient], '["new"]', "otherwise by Lenient"),
            (set[Flag], '[{"kind":"new"}]', "otherwise by Lenient"),
            (dict[Lenient, int], '{"new":7,"other":9}', "key would be saved otherwise by Lenient"),
            (ByValue[Lenient], '{"item":"new"}', "otherwise by Lenient"),
            (ByValue[list[Lenient | None]], '{"item":[null,"new"]}', "otherwise by Lenient"),
            (ByValue[set[Lenient]], '{"item":["new"]}', "otherwise by Lenient"),
            (Annotated[list[Lenient], AfterValidator(lambda all: all[:1])], '["new","newer"]', "otherwise by Lenient"),
            (dict[Lenient, Decimal], '{"other":"007"}', "otherwise by Decimal"),
            (pydantic.create_model("Half", n=(Decimal, ".50")), '{"n":".25"}', "otherwise by Decimal"),
            (Tagged, '{"cents":"5"}', "otherwise by int"),
            (list[Tagged], '[{"cents":5,"points":3}]', "not declared"),
            (Annotated[Entity, PlainSerializer(dict, return_type=dict)], '{"id":1,"cents":2}', "not declared"),
        ):
            with self.subTest(text), self.assertRaisesRegex(ValidationError, why):
                Codec(declared, "it").load(text.encode())

    def test_what_a_program_means_is_loaded(self) -> None:
        cents = AfterValidator(lambda amount: amount.quantize(Decimal("0.01")))
        for declared, text, saved in (
            (Trimmed, '{"email":" Ada@Example.com"}', '{"email":"ada@example.com"}'),
            (Annotated[Decimal, cents], '"1.5"', '"1.50"'),
            (Annotated[Decimal, PlainSerializer(lambda d: f"{d:f}", return_type=str)], '"0.0000001"', '"0.0000001"'),
            (Annotated[list[int], AfterValidator(lambda all: sorted(set(all)))], "[5,5,1]", "[1,5]"),
            (Annotated[set[int], AfterValidator(lambda all: all - {5})], "[5,1]", "[1]"),
            (set[Annotated[Decimal, cents]], '["1.5"]', '["1.50"]'),
            (set[Annotated[str, AfterValidator(str.lower)]], '["A"]', '["a"]'),
            (set[datetime], '["2030-01-02T03:04:05.12+00:00"]', '["2030-01-02T03:04:05.120000Z"]'),
            (Annotated[Tier, pydantic.BeforeValidator(lambda name: name.replace("gold", "top"))], '"gold"', '"top"'),
            (Renaming, '{"owed":3,"tag":"v1"}', '{"cents":3,"tag":"v1"}'),
            (BesideAnEnum, '{"kind":"other","note":"x"}', '{"kind":"other","note":"other"}'),
            (Annotated[list[AsFloat], AfterValidator(lambda all: all[-2:])], "[1.5,2.5,3.5]", "[2.5,3.5]"),
            (datetime, '"2030-01-02T03:04:05.12+00:00"', '"2030-01-02T03:04:05.120000Z"'),
            (list[float], "[1e+21,5.0]", "[1e21,5.0]"),
            (pydantic.create_model("Faxed", n=int, fax=(kh.Dropped, None)), '{"n":1}', '{"n":1,"fax":null}'),
            (pydantic.create_model("Old", n=(int, Field(deprecated=True))), '{"n":1}', '{"n":1}'),
        ):
            with self.subTest(text):
                codec: Codec[Any] = Codec(declared, "it")
                self.assertEqual(from_json(codec.dump(codec.load(text.encode()))[0]), from_json(saved))

    def test_a_default_may_be_spelt_as_its_author_likes(self) -> None:
        cases: list[tuple[Any, Any]] = [
            (pydantic.HttpUrl, "https://example.com"),
            (UUID | None, "0000000A-0000-0000-0000-00000000000F"),
            (Decimal, ".50"),
            (timedelta, "PT90M"),
            (list[Decimal], [".50"]),
            (set[Decimal], [".50"]),
            (dict[str, Decimal], {"a": ".50"}),
        ]
        for declared, default in cases:
            added: Any = pydantic.create_model("Added", field=(declared, Field(default, alias="f")))
            for whole, value in ((added, {"f": default}), (dict[str, list[added | None]], {"a": [{"f": default}]})):
                with self.subTest(repr(value)):
                    codec: Codec[Any] = Codec(whole, "it")
                    self.assertEqual(codec.load(to_json(value)), codec.copy(to_json(value)))

    def test_a_client_may_spell_a_value_as_it_likes(self) -> None:
        self.assertEqual(Codec(set[int], "it").receive(b"[5,5]"), {5})
        self.assertEqual(Codec(Decimal, "it").receive(b'"007"'), 7)


class Schemas(TestCase):
    def test_a_serializer_hides_no_decimal_from_an_import(self) -> None:
        class Fee(BaseModel):
            amount: Decimal = Decimal(0)
            rebate: Annotated[Decimal, AfterValidator(abs)] | None
            parts: list[Decimal]

            @pydantic.field_serializer("amount", "rebate", when_used="unless-none")
            def two_places(self, amount: Decimal) -> str:
                return f"{amount:.2f}"

            @pydantic.field_serializer("parts")
            def each(self, parts: list[Decimal]) -> list[str]:
                return [f"{part:.2f}" for part in parts]

        fields = Codec(Fee, "it").schema["properties"]
        (rebate,) = (case for case in fields["rebate"]["anyOf"] if case != {"type": "null"})
        for part in (fields["amount"], rebate, fields["parts"]["items"]):
            self.assertEqual(part.get("format"), "decimal")


class Releases(TestCase):
    def test_no_release_reads_a_stored_value_as_another(self) -> None:
        def model(**fields: Any) -> Any:
            return pydantic.create_model("State", **fields)

        def holding(inner: Any) -> Any:
            return model(n=(int, 0), inner=(inner, inner()))

        bare, listed, unique = model(n=(int, 0)), model(fees=(list[int], [])), model(fees=(set[int], set()))
        dropped = (kh.Dropped, None)
        cases: list[tuple[list[Any], str]] = [
            ([unique, listed], "read as a set, and this release would read it as a list"),
            ([listed, unique], "read as a list, and this release would read it as a set"),
            ([listed, model(fees=(SortedFees, set()))], "read as a list, and this release would read it as a set"),
            ([unique, model(fees=(SortedFees, set()))], ""),
            ([bare, model(n=(int, 0), m=(int, 0)), model(n=(int, 0), m=(int, 5))], "the default 0.*the default 5"),
            ([bare, holding(model(a=(int, 1))), holding(model(a=(int, 2)))], '"inner.a" has been read'),
            ([bare, holding(model(a=(list[int], [1]))), holding(model(a=(list[int], [1, 2])))], "of 1 items"),
            ([bare, holding(model(a=(int, 1))), holding(model(a=(int, 1), b=(int, 2)))], ""),
            ([bare, model(n=(int, 0), m=(int, 5)), model(n=(int, 0), m=(float, 5.0))], ""),
            ([model(a=(list[Tagged], [])), model(a=(list[Hiding], []))], r'"a\[\].cents" is not in this release'),
            ([model(a=(list[Tagged], []), b=(Tagged | None, None)), model(a=dropped, b=(Tagged | None, None))], ""),
            ([Tagged, pydantic.create_model("More", __base__=Tagged, more=(int, 0)), Tagged], ""),
        ]
        for (first, *later, last), why in cases:
            with self.subTest(why), kh.World(kh.Actor("a", first)) as w:
                for state in later:
                    w.deploy(kh.Actor("a", state))
                if why:
                    self.assertRaisesRegex(kh.DeclarationError, why, w.deploy, kh.Actor("a", last))
                else:
                    w.deploy(kh.Actor("a", last))


class Nanoseconds(TestCase):
    def test_they_are_kept_wherever_a_time_lies(self) -> None:
        in_zone = AfterValidator(lambda at: at.astimezone(timezone(timedelta(hours=2))))
        for declared, text in (
            (datetime, FINE),
            (pydantic.AwareDatetime, FINE),
            (Annotated[datetime, in_zone], FINE),
            (time, '"03:04:05.000000001"'),
            (Trip, '{"allLegs":[{"leftAt":%s}]}' % FINE),
            (tuple[datetime, ...], f'["2030-01-02T03:04:05Z",{FINE}]'),
            (dict[str, Stamp], '{"a":{"at":%s},"b":{"at":null}}' % FINE),
            (RootModel[datetime], FINE),
        ):
            with self.subTest(text):
                codec: Codec[Any] = Codec(declared, "it")
                saved, again = codec.dump(codec.load(text.encode()))
                self.assertEqual((saved.decode(), codec.dump(again)[0].decode()), (text, text))

    def test_they_go_with_copies_and_not_with_other_times(self) -> None:
        codec: Codec[datetime] = Codec(datetime, "it")
        at = codec.receive(FINE.encode())
        for same in (copy.deepcopy(at), pickle.loads(pickle.dumps(at)), Box[datetime](item=at).item):
            self.assertEqual(codec.dump(same)[0].decode(), FINE)
        self.assertEqual(codec.dump(at.replace(microsecond=0))[0], b'"2030-01-02T03:04:05+02:00"')
        self.assertEqual(codec.dump(at + timedelta(days=1))[0], b'"2030-01-03T03:04:05.123456+02:00"')
