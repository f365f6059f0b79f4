"""A provider's thread cannot be cancelled, and counts against its service's concurrency until it ends."""

import asyncio
import threading
import unittest

from pydantic import BaseModel

from keelhaul import actors as kh
from keelhaul.actors._calls import Threads, attempt
from keelhaul.actors._program import Program


class Empty(BaseModel):
    pass


class ProviderThreads(unittest.IsolatedAsyncioTestCase):
    async def test_cancelled_threads_keep_their_places(self) -> None:
        bank, answers = kh.Service("bank", Empty, Empty), threading.Event()
        self.addCleanup(answers.set)

        @bank.provide(concurrency=2)
        def debit(key: str, request: Empty) -> Empty:
            answers.wait(30)
            return request

        program, threads, request = Program([kh.Actor("box", Empty), bank]), Threads(), b"0\tkey\t{}"
        first, last = (asyncio.create_task(attempt(program, request, threads)) for _ in range(2))
        await asyncio.sleep(0)
        first.cancel()
        await asyncio.wait([first])
        self.assertEqual(await attempt(program, request, threads), b"-")

        last.cancel()
        await asyncio.sleep(0.05)
        self.assertFalse(last.done(), "the node must come to replace a worker whose threads all hang")
        answers.set()
        await asyncio.wait([last])
        self.assertEqual(await attempt(program, request, threads), b".\t{}")
