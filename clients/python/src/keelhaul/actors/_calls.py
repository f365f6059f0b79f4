"""The worker that runs providers, many at once."""

from __future__ import annotations

import asyncio
import inspect
import os
import threading
from collections.abc import Callable
from concurrent.futures import Future
from typing import Any

from ._pipes import CALL, Pipes
from ._program import Program
from ._uncaught import report_in_loop


def serve_calls(program: Program, pipes: Pipes, kind: bytes, content: bytes) -> None:
    """Takes the first frame, which has been read already. It never returns."""
    loop = asyncio.new_event_loop()
    loop.set_exception_handler(report_in_loop)
    asyncio.set_event_loop(loop)
    tasks: dict[bytes, asyncio.Task[bytes]] = {}

    def finish(number: bytes, task: asyncio.Task[bytes]) -> None:
        del tasks[number]
        cancelled = program.failure(TimeoutError("the attempt was cancelled")) if task.cancelled() else None
        pipes.send(CALL, number + (cancelled or task.result()))

    def take(kind: bytes, content: bytes) -> None:
        number = content[:4]
        if kind == CALL:
            tasks[number] = loop.create_task(attempt(program, content[4:], in_threads=True))
            tasks[number].add_done_callback(lambda task: finish(number, task))
        elif number in tasks:
            tasks[number].cancel()

    def listen() -> None:
        try:
            while True:
                loop.call_soon_threadsafe(take, *pipes.receive())
        finally:
            os._exit(0)

    loop.call_soon(take, kind, content)
    threading.Thread(target=listen, daemon=True).start()
    loop.run_forever()


async def attempt(program: Program, request: bytes, *, in_threads: bool) -> bytes:
    try:
        provider, key, body, service = program.begin_call(request)
        if in_threads and not inspect.iscoroutinefunction(provider):
            reply = await asyncio.wrap_future(_in_thread(lambda: provider(key, body)))
        else:
            reply = provider(key, body)
        if inspect.isawaitable(reply):
            reply = await reply
        return b".\t" + service._reply.dump(reply)[0]
    except (Exception, SystemExit) as error:
        return program.call_failure(error)


def _in_thread(work: Callable[[], Any]) -> Future[Any]:
    """A thread cannot be cancelled, so each attempt has its own. In a pool, those that hang would hold up the rest."""
    result: Future[Any] = Future()
    result.set_running_or_notify_cancel()

    def run() -> None:
        try:
            result.set_result(work())
        except BaseException as error:
            result.set_exception(error if isinstance(error, Exception) else RuntimeError(repr(error)))

    threading.Thread(target=run, daemon=True).start()
    return result
