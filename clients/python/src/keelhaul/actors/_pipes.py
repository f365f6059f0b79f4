"""Frames: a length, a letter and the content."""

from __future__ import annotations

import struct
from typing import IO

HELLO, STEPS, READ, CALL, CANCEL, WORLD = b"H", b"S", b"R", b"C", b"X", b"W"

_HEAD = struct.Struct("<Ic")
_LABEL = struct.Struct("<4sII")  # a frame's number, a step's and a query's


class OutOfStep(BaseException):
    """Nobody knows any more whose bytes are next in the pipes, so the worker must end."""


class Pipes:
    def __init__(self, source: IO[bytes], sink: IO[bytes]) -> None:
        self._source, self._sink = source, sink
        self._queries = 0
        # A signal's handler or a deep recursion can raise anywhere, even in a ``finally``. So this is set before a
        # query's first byte, and only its own result clears it.
        self._unanswered = False

    def send(self, kind: bytes, content: bytes) -> None:
        self._sink.write(_HEAD.pack(len(content), kind) + content)
        self._sink.flush()

    def receive(self) -> tuple[bytes, bytes]:
        """Raises EOFError once the other end has gone."""
        size, kind = _HEAD.unpack(self._exactly(_HEAD.size))
        return kind, self._exactly(size)

    def ask(self, frame: bytes, step: int, query: bytes) -> bytes:
        """Takes the numbers of the frame and the step whose query it is."""
        self.check()
        self._queries = (self._queries + 1) % 2**32
        label = _LABEL.pack(frame, step, self._queries)
        self._unanswered = True
        self.send(READ, label + query)
        kind, content = self.receive()
        if kind != READ or not content.startswith(label):
            raise OutOfStep("a read of a collection got the answer to another")
        self._unanswered = False
        return content[_LABEL.size :]

    def check(self) -> None:
        if self._unanswered:
            raise OutOfStep("a read of a collection was interrupted, or made in another process")

    def disown(self) -> None:
        """Is for a process that a handler has forked. Its queries would have the same numbers as its parent's."""
        self._unanswered = True

    def _exactly(self, size: int) -> bytes:
        content = self._source.read(size)
        if len(content) < size:
            raise EOFError
        return content
