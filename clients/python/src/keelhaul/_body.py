"""Makes a message's body into the bytes that are sent."""

import codecs
import gzip
import io
import json
import zlib
from typing import Any, NoReturn

from ._errors import Problem
from ._limits import MAX_BODY

_SHORTEST = json.JSONEncoder(ensure_ascii=False, allow_nan=False, separators=(",", ":"))


class Members(list[tuple[str, Any]]):
    """A JSON object, with any name that it has twice."""


def encode(body: Any) -> bytes:
    """Write a value in its shortest form, so that it fits a limit if it can. Bytes are JSON already."""
    if isinstance(body, bytes | bytearray):
        return read(bytes(body))[0]
    return _SHORTEST.encode({} if body is None else body).encode()


def read(body: bytes) -> tuple[bytes, Any]:
    """Return the JSON of a body that may be gzipped or have a byte-order mark, and its tree, where integers are text."""
    try:
        if body.startswith(b"\x1f\x8b"):
            body = gzip.GzipFile(fileobj=io.BytesIO(body)).read(MAX_BODY + 1)
        if len(body) > MAX_BODY:
            raise Problem(413, "too_large", f"the body has more than {MAX_BODY} bytes")
        body = body.removeprefix(codecs.BOM_UTF8)
        return body, json.loads(body.decode(), object_pairs_hook=Members, parse_int=str, parse_constant=_no_constant)
    except (ValueError, OSError, EOFError, RecursionError, zlib.error) as error:  # it would spoil a whole batch
        raise Problem(400, "invalid", f"the body is not JSON: {error}") from None


def _no_constant(name: str) -> NoReturn:
    raise ValueError(f"it has {name}")
