"""A worker's life."""

from __future__ import annotations

import gc
import io
import mmap
import os
import select
import signal
import sys
import threading
from typing import Any, NoReturn

from ._actor import Actor
from ._messages import Service, stubs
from ._pipes import HELLO, STEPS, Pipes
from ._program import Program

_FROM_NODE, _TO_NODE, _STEP_FILE = 3, 4, 5


def serve(*parts: Actor[Any] | Service[Any, Any]) -> NoReturn:
    """Serves actor types, and the services that have providers here, to the node that has started this process."""
    program = Program(parts)
    hello = program.hello(stubs)
    if os.environ.pop("_KEELHAUL_WORKER", None) is None:
        sys.exit(f"A node runs this program. Try: keelhaul-node dev {sys.argv[0]}")
    _settle_in()
    pipes = Pipes(open(_FROM_NODE, "rb"), open(_TO_NODE, "wb"))
    noted = memoryview(mmap.mmap(_STEP_FILE, 4)).cast("I")

    def ask(query: bytes) -> bytes:
        return pipes.ask(noted[0], query)

    try:
        pipes.send(HELLO, hello)
        kind, content = pipes.receive()
        while kind == STEPS:
            pipes.send(STEPS, program.take_steps(content, noted, ask))
            kind, content = pipes.receive()
        from ._calls import serve_calls  # only this worker pays for asyncio

        serve_calls(program, pipes, kind, content)
    except (EOFError, BrokenPipeError):
        pass
    os._exit(0)


def _settle_in() -> None:
    for descriptor in (_FROM_NODE, _TO_NODE, _STEP_FILE):
        os.set_inheritable(descriptor, False)
    for number in (signal.SIGINT, signal.SIGTERM):  # a node that is stopping needs its workers to the end
        signal.signal(number, lambda *_: None)
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(line_buffering=True)
    threading.Thread(target=_end_with_node, daemon=True).start()
    gc.freeze()


def _end_with_node() -> None:
    """Ends a worker that is in an endless loop when its node is killed."""
    hang_up = select.poll()
    hang_up.register(_FROM_NODE, select.POLLHUP)
    hang_up.poll()
    os._exit(0)
