"""A stored value with repeats cannot be loaded as a set, and needs a way out."""

from unittest import TestCase

from pydantic import BaseModel

from keelhaul import actors as kh


class Unique(BaseModel):
    fees: set[int] = set()


class Listed(BaseModel):
    fees: list[int] = []


class Sets(TestCase):
    def test_only_a_migration_may_read_a_set_as_a_list(self) -> None:
        migrated = kh.Actor("a", Unique)

        @migrated.migrate(1)
        def without_repeats(old: Listed) -> Unique:
            return Unique(fees=set(old.fees))

        with kh.World(kh.Actor("a", Unique)) as w:
            self.assertRaisesRegex(kh.DeclarationError, "read as a set", w.deploy, kh.Actor("a", Listed))
            w.deploy(migrated)
