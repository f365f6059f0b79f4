"""Sends bodies that have their own ids and keys."""

import time
from functools import partial
from typing import Any
from urllib.parse import quote

from ._actor import Actor, path_of
from ._body import Members, encode, read
from ._documents import Ack
from ._errors import Problem, Unknown
from ._exchange import Request
from ._limits import MAX_KEY
from ._lines import Joined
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
        lines, addressed = self._process.get().lines, False

        def send(pointers: dict[str, str], joined: Joined | None = None) -> Ack:
            nonlocal key, id, addressed
            addressed = True
            if key is None and not pointers["key_from"]:
                raise Problem(400, "invalid", f"{self.message!r} does not take its actor's key from its body: give one")
            if key is None:
                key = _text_at(tree, pointers["key_from"], "key")
            if id is None and pointers["id_from"]:
                id = _text_at(tree, pointers["id_from"], "id")
            return Actor(self._process, self._timeout, self.type, key)._send(self.message, encoded, id, deadline, joined)

        try:
            if pointers := self._pointers:
                return send(pointers)
            look_up = partial(self._look_up, deadline)
            ack: Ack = lines.arrive(self.type, deadline, lambda joined: send(look_up(), joined), meanwhile=look_up)
            return ack
        except Exception as error:
            if not addressed:  # so any text of the body may be its key, and any its id
                texts = _texts(tree)
                for some_key in texts if key is None else [key]:
                    if repeated := lines.unsettled(path_of(self.type, some_key), texts if id is None else [id]):
                        raise Unknown(repeated) from error
            elif getattr(error.__cause__ if isinstance(error, Unknown) else error, "code", "") == "invalid":
                self._pointers = None  # another release may have moved them
            raise

    def _look_up(self, deadline: float) -> dict[str, str]:
        if (pointers := self._pointers) is None:
            path = f"/v1/webhooks/{quote(self.type, safe='')}/{quote(self.message, safe='')}"
            request = Request(path, members=("id_from", "key_from"), slice=0)
            pointers = self._pointers = dict(self._process.get().nodes.document(request, deadline))
        return pointers


def _texts(tree: Any) -> set[str]:
    """Return all that could be a key or an id."""
    texts, parts = set[str](), [tree]
    for part in parts:
        if isinstance(part, list):
            parts += [value for _, value in part] if isinstance(part, Members) else part
        elif isinstance(part, str) and 0 < len(part) <= MAX_KEY:
            texts.add(part.encode(errors="replace").decode())
    return texts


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
