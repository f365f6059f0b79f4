"""The worker that runs providers, many at once."""

from __future__ import annotations

import asyncio
import inspect
import os
import threading
from collections import Counter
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
    threads = Threads()

    def finish(number: bytes, task: asyncio.Task[bytes]) -> None:
        del tasks[number]
        cancelled = program.failure(TimeoutError("the attempt was cancelled")) if task.cancelled() else None
        pipes.send(CALL, number + (cancelled or task.result()))

    def take(kind: bytes, content: bytes) -> None:
        number = content[:4]
        if kind == CALL:
            tasks[number] = loop.create_task(attempt(program, content[4:], threads))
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


async def attempt(program: Program, request: bytes, threads: Threads | None) -> bytes:
    try:
        provider, key, body, service = program.begin_call(request)
        if threads is not None and not inspect.iscoroutinefunction(provider):
            assert service._provider is not None  # the manifest has seen to that
            limit = service._provider.concurrency
            if threads.running[service.name] >= limit:
                return b"-"  # which counts no attempt
            reply = await threads.run(service.name, limit, lambda: provider(key, body))
        else:
            reply = provider(key, body)
        if inspect.isawaitable(reply):
            reply = await reply
        return b".\t" + service._reply.dump(reply)[0]
    except (Exception, SystemExit) as error:
        return program.call_failure(error)


class Threads:
    """Counts each service's threads. One whose attempt was cancelled still has its request open."""

    def __init__(self) -> None:
        self.running: Counter[str] = Counter()
        self._awaited: Counter[str] = Counter()

    async def run(self, service: str, limit: int, work: Callable[[], Any]) -> Any:
        def ended(result: asyncio.Future[Any]) -> None:
            self.running[service] -= 1
            result.exception()  # or asyncio would log one that nobody awaits

        result = asyncio.wrap_future(_in_thread(work))
        result.add_done_callback(ended)
        self.running[service] += 1
        self._awaited[service] += 1
        try:
            return await asyncio.shield(result)
        except asyncio.CancelledError:
            # They may all hang for ever. So the last heeds no cancellation, and the node replaces this worker.
            if self._awaited[service] == 1 and self.running[service] >= limit:
                await asyncio.wait([result])
            raise
        finally:
            self._awaited[service] -= 1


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
