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

from pydantic_core import to_json

from ._actor import Actor
from ._build import WORKER, identify
from ._messages import Service, stubs
from ._pipes import HELLO, STEPS, OutOfStep, Pipes
from ._program import Program
from ._uncaught import withhold_texts

_FILES = (3, 4, 5)  # from the node, to it, and for the number of the step


def serve(*parts: Actor[Any] | Service[Any, Any]) -> NoReturn:
    """Serves actor types, and the services that have providers here, to the node that has started this process."""
    program = Program(parts)
    hello = program.hello(stubs)
    if WORKER not in os.environ:
        sys.exit(f"A node runs this program. Try: keelhaul-node dev {sys.argv[0]}")
    for number in (signal.SIGINT, signal.SIGTERM):  # a node that is stopping needs its workers to the end
        signal.signal(number, lambda *_: None)
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(line_buffering=True)
    hello |= identify({getattr(handler.run, "__module__", "") for _, handler in program.handlers})
    del os.environ[WORKER]
    withhold_texts()
    gc.freeze()
    try:
        _work(program, hello, *_FILES)
    except (EOFError, BrokenPipeError):
        pass
    except OutOfStep as why:
        print(f"keelhaul: this worker ends, since {why}", file=sys.stderr, flush=True)
        os._exit(1)
    os._exit(0)


def _work(program: Program, hello: dict[str, Any], from_node: int, to_node: int, step_file: int) -> None:
    for descriptor in (from_node, to_node, step_file):
        os.set_inheritable(descriptor, False)
    pipes = Pipes(open(from_node, "rb"), open(to_node, "wb"))
    pipes.send(HELLO, to_json({**hello, "pid": os.getpid()}))
    kind, content = pipes.receive()
    threading.Thread(target=_end_with_node, args=(from_node,), daemon=True).start()
    noted = memoryview(mmap.mmap(step_file, 4)).cast("I")
    os.register_at_fork(after_in_child=pipes.disown)
    while kind == STEPS:
        pipes.send(STEPS, program.take_steps(content, noted, pipes))
        kind, content = pipes.receive()
    from ._calls import serve_calls  # only this worker pays for asyncio

    serve_calls(program, pipes, kind, content)


def _end_with_node(from_node: int) -> None:
    """Ends a worker that is in an endless loop when its node is killed."""
    hang_up = select.poll()
    hang_up.register(from_node, select.POLLHUP)
    hang_up.poll()
    os._exit(0)
