"""Which release a worker is."""

from __future__ import annotations

import hashlib
import inspect
from pathlib import Path
from typing import Any

from ._program import Program


def digest(program: Program) -> int:
    """Tells releases apart by the files that have their functions. The node checks its indexes after each."""
    functions: list[Any] = [handler.run for _, handler in program.handlers]
    for actor in program.actors:
        functions += [index.value for index in actor._indexes] + [upgrade for _, upgrade in actor._earlier]
    codes = [getattr(inspect.unwrap(function), "__code__", None) for function in functions]
    digest = hashlib.sha256()
    for file in sorted({Path(code.co_filename) for code in codes if code}):
        digest.update(file.read_bytes() if file.is_file() else b"")
    return int.from_bytes(digest.digest()[:8], "big")
