#!/usr/bin/env python3
"""Interrupts a send as its batch ends, as a gevent.Timeout may. The batch then counts as under way for good,
and each that does costs every later send a millisecond. With --control nothing is interrupted."""
import sys, time
from contextlib import suppress
from unittest import mock

sys.dont_write_bytecode = True
sys.path.insert(0, "clients/python/src")
from keelhaul._batcher import Batcher
from keelhaul._exchange import Request

batcher = Batcher(mock.Mock(), 0.5, 1)
lock, entries = batcher._lock, iter(range(1, 9))


def enter(_):
    if next(entries) == 3 and "--control" not in sys.argv:  # after the joining and the wait for its turn
        raise KeyboardInterrupt
    lock.acquire()


batcher._lock = mock.MagicMock(__enter__=enter, __exit__=lambda *_: lock.release())
with suppress(KeyboardInterrupt):
    batcher.send(Request("/", entry=b"{}"), 10, time.monotonic() + 10)
print("BUG:" if batcher._under_way else "held:", f"an idle client counts {batcher._under_way} as under way")
sys.exit(batcher._under_way)
