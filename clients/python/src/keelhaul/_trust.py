"""Which authorities a client trusts."""

import os
import ssl
from contextlib import suppress
from pathlib import Path


class Trust:
    """Those in a file, as it is at each connection, since a rotation of the keys replaces it. Or the system's."""

    def __init__(self, ca: str | os.PathLike[str] | None) -> None:
        self._path = Path(ca).absolute() if ca else None
        self._latest = (self._read(), ssl.create_default_context(cafile=ca))

    def __call__(self) -> ssl.SSLContext:
        with suppress(OSError):  # it may be half written
            if (text := self._read()) != self._latest[0]:
                self._latest = (text, ssl.create_default_context(cafile=self._path))
        return self._latest[1]

    def _read(self) -> bytes:
        return self._path.read_bytes() if self._path else b""
