"""A turn in the hands of threads."""

import unittest
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

from keelhaul import actors as kh
from pydantic import BaseModel


class Nothing(BaseModel):
    pass


class Threads(unittest.TestCase):
    def test_each_thread_reads_its_own_item(self) -> None:
        shop = kh.Actor("shop", Nothing)
        prices = shop.collection("prices", int)

        @shop.on("quote")
        def quote(t: kh.Turn[Nothing], m: Nothing) -> list[int | None]:
            def put_and_get(number: int) -> int | None:
                prices.put(t, str(number), number)
                return prices.get(t, str(number))

            with ThreadPoolExecutor(8) as pool:
                return list(pool.map(put_and_get, range(400)))

        with kh.World(shop) as w:
            self.assertEqual(w.send(quote, "a", Nothing()), list(range(400)))

    def test_a_turn_that_is_over_does_nothing_in_the_name_of_the_next(self) -> None:
        shop = kh.Actor("shop", Nothing)
        prices = shop.collection("prices", int)
        kept: list[kh.Turn[Nothing]] = []

        @shop.on("keep")
        def keep(t: kh.Turn[Nothing], m: Nothing) -> None:
            kept.append(t)

        @shop.on("use")
        def use(t: kh.Turn[Nothing], m: Nothing) -> int | None:
            prices.put(t, "tea", 5)
            old = kept[0]
            for late in (
                lambda: prices.get(old, "tea"),
                lambda: prices.put(old, "tea", 6),
                lambda: old.set_timer("later", timedelta(1), keep, Nothing()),
                old.end,
            ):
                with ThreadPoolExecutor(1) as pool, self.assertRaisesRegex(RuntimeError, "the turn is over"):
                    pool.submit(late).result()
            return prices.get(t, "tea")

        with kh.World(shop) as w:
            w.send(keep, "a", Nothing())
            self.assertEqual(w.send(use, "b", Nothing()), 5)
