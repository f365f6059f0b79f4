"""Frames: a length, a letter and the content."""

from __future__ import annotations

import struct
from typing import IO

HELLO, STEPS, READ, CALL, CANCEL, TEMPLATE, WORLD = b"H", b"S", b"R", b"C", b"X", b"T", b"W"

_HEAD = struct.Struct("<Ic")
NUMBER = struct.Struct("<I")


class Pipes:
    def __init__(self, source: IO[bytes], sink: IO[bytes]) -> None:
        self._source, self._sink = source, sink

    def send(self, kind: bytes, content: bytes) -> None:
        self._sink.write(_HEAD.pack(len(content), kind) + content)
        self._sink.flush()

    def receive(self) -> tuple[bytes, bytes]:
        """Raises EOFError once the other end has gone."""
        size, kind = _HEAD.unpack(self._exactly(_HEAD.size))
        return kind, self._exactly(size)

    def ask(self, step: int, query: bytes) -> bytes:
        self.send(READ, NUMBER.pack(step) + query)
        return self.receive()[1]

    def _exactly(self, size: int) -> bytes:
        content = self._source.read(size)
        if len(content) < size:
            raise EOFError
        return content
