"""Sends bodies that have their own ids and keys."""

import time
from typing import Any
from urllib.parse import quote

from ._actor import Actor
from ._body import Members, encode, read
from ._documents import Ack
from ._errors import Problem
from ._exchange import Request
from ._process import PerProcess


class Webhook:
    """A kind of message that is registered with IDFrom or KeyFrom, from `Client.webhook`. Make one, and keep it."""

    def __init__(self, process: PerProcess, timeout: float, type: str, message: str) -> None:
        self.type, self.message = type, message
        self._process, self._timeout = process, timeout
        self._pointers: dict[str, str] | None = None

    def send(self, body: Any, *, key: str | None = None, id: str | None = None, timeout: float | None = None) -> Ack:
        """Do as `Actor.send`, with the key and the id that the body has. Give one only if the message does not declare it."""
        deadline = time.monotonic() + (self._timeout if timeout is None else timeout)
        encoded, tree = read(body if isinstance(body, bytes) else encode(body))
        if (pointers := self._pointers) is None:
            path = f"/v1/webhooks/{quote(self.type, safe='')}/{quote(self.message, safe='')}"
            request = Request(path, members=("id_from", "key_from"), slice=0)
            pointers = self._pointers = self._process.get().nodes.document(request, deadline)
        try:
            if key is None and not pointers["key_from"]:
                raise Problem(400, "invalid", f"{self.message!r} does not take its actor's key from its body: give one")
            if key is None:
                key = _text_at(tree, pointers["key_from"], "key")
            if id is None and pointers["id_from"]:
                id = _text_at(tree, pointers["id_from"], "id")
            actor = Actor(self._process, deadline - time.monotonic(), self.type, key)
            return actor.send(self.message, encoded, id=id)
        except Problem as problem:
            if problem.code == "invalid":  # another release may have moved them
                self._pointers = None
            raise


def _text_at(tree: Any, pointer: str, what: str) -> str:
    for token in pointer.split("/")[1:]:
        sought = token.replace("~1", "/").replace("~0", "~")
        parts = tree if isinstance(tree, Members) else enumerate(tree) if isinstance(tree, list) else ()
        found = [value for name, value in parts if str(name) == sought]
        tree = found[0] if len(found) == 1 else None
    if not isinstance(tree, str) or not tree:
        raise Problem(
            400, "invalid", f"the message takes its {what} from {pointer} in its body, which needs one string or integer there"
        )
    return tree
