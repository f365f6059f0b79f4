"""Sends bodies that have their own ids and keys."""

import re
import time
import uuid
from functools import cache
from itertools import count
from typing import Any
from urllib.parse import quote

from ._actor import Actor, path_of
from ._body import Members, encode, read
from ._documents import Ack
from ._errors import Problem, Unavailable, Unknown
from ._exchange import Request, moment
from ._limits import MAX_KEY
from ._lines import Arrival, Joined
from ._process import PerProcess

# Begins the id that Unknown names if the pointers were not known. It counts only if the message takes none from its body.
_STAND_IN = "keelhaul-stand-in-"
_DECLARED_OTHERWISE = re.compile(r"takes its (id|key) from .* but it was sent with", re.DOTALL)


class Webhook:
    """A kind of message that is registered with IDFrom or KeyFrom, from `Client.webhook`. Make one, and keep it."""

    def __init__(self, process: PerProcess, timeout: float, type: str, message: str) -> None:
        self.type, self.message = type, message
        self._process, self._timeout = process, timeout
        self._pointers: dict[str, str] | None = None
        self._arrivals = count()

    def send(self, body: Any, *, key: str | None = None, id: str | None = None, timeout: float | None = None) -> Ack:
        """Do as `Actor.send`, with the key and the id that the body has. Give one only if the message does not declare it."""
        deadline = time.monotonic() + (self._timeout if timeout is None else timeout)
        encoded, tree = read(body if isinstance(body, bytes) else encode(body))
        is_latest, kept = self._process.get().lines.begin(self.type), self._pointers
        while True:
            try:
                if kept is None:
                    return self._arrive(encoded, tree, key, id, deadline)
                actor, request = self._address(kept, encoded, tree, key, id)
                return actor._send(request, deadline)
            except (Problem, Unknown) as error:
                if getattr(error.__cause__ if isinstance(error, Unknown) else error, "code", "") != "invalid":
                    raise
                self._pointers = None  # another release may have moved them
                if isinstance(error, Unknown):
                    raise
                moved = kept is not None and self._look_up(deadline) != kept
                if moved and is_latest():
                    kept = None
                    continue
                differs = _DECLARED_OTHERWISE.search(error.detail)
                if moved or differs and (id if differs[1] == "id" else key) is None:
                    raise Unavailable("a deploy has moved the message's id or key; send it again") from error
                raise

    def _address(self, pointers: dict[str, str], body: bytes, tree: Any, key: str | None, id: str | None) -> tuple[Actor, Request]:
        if key is None and not pointers["key_from"]:
            raise Problem(400, "invalid", f"{self.message!r} does not take its actor's key from its body: give one")
        if key is None:
            key = _text_at(tree, pointers["key_from"], "key")
        if pointers["id_from"] and _is_open(id):
            id = _text_at(tree, pointers["id_from"], "id")
        actor = Actor(self._process, self._timeout, self.type, key)
        return actor, actor._request(self.message, body, id)

    def _arrive(self, body: bytes, tree: Any, key: str | None, id: str | None, deadline: float) -> Ack:
        """Look the pointers up, and send. Until then any text of the body may be its key, and any its id."""
        lines, came = self._process.get().lines, moment()
        # The first call asks before its turn, or a webhook for each event would take one round trip after another.
        # Those behind it share its answer.
        is_first = next(self._arrivals) == 0
        ids = cache(lambda: (_texts(tree) if _is_open(id) else set()) | ({id} if id else set()))
        actors = cache(lambda: {path_of(self.type, some) for some in (_texts(tree) if key is None else [key])})
        pointers, own, unknown = dict[str, str](), id or _STAND_IN + str(uuid.uuid4()), ""

        def send(joined: Joined) -> Ack:
            actor, request = self._address(pointers, body, tree, key, id)
            return actor._send(request, deadline, joined)

        def doubted(alike: bool) -> bool:
            nonlocal unknown
            unknown = next(filter(None, (lines.unsettled(actor, ids()) for actor in actors())), own if alike else "")
            return bool(unknown)

        def keep(deadline: float) -> None:
            try:
                actor, request = self._address(self._look_up(deadline), body, tree, key, own)
            except (Problem, TypeError, ValueError) as error:
                if getattr(error, "code", "") == "unauthenticated":
                    raise
                return  # it could never have been sent
            if request.id != own or unknown == own:  # or its caller could not repeat it
                request.repeats = came
                lines.keep(actor._path, request)

        def look_up() -> None:
            pointers.update(pointers or self._look_up(deadline))

        arrival = Arrival((self.message, key, None if _is_open(id) else id, body), keep, actors, ids, own)
        try:
            ack: Ack = lines.arrive(self.type, arrival, deadline, send, doubted, look_up, early=is_first)
            return ack
        except Exception as error:
            if unknown:
                raise Unknown(unknown) from error
            raise

    def _look_up(self, deadline: float) -> dict[str, str]:
        if (pointers := self._pointers) is None:
            path = f"/v1/webhooks/{quote(self.type, safe='')}/{quote(self.message, safe='')}"
            request = Request(path, members=("id_from", "key_from"), slice=0)
            pointers = self._pointers = dict(self._process.get().nodes.document(request, deadline))
        return pointers


def _is_open(id: str | None) -> bool:
    """Whether a caller leaves the id to the body."""
    return id is None or isinstance(id, str) and id.startswith(_STAND_IN)


def _texts(tree: Any) -> set[str]:
    """Return all that could be a key or an id, or another spelling of one."""
    texts, parts = set[str](), [tree]
    for part in parts:
        if isinstance(part, list):
            parts += [value for _, value in part] if isinstance(part, Members) else part
        elif isinstance(part, str) and 0 < len(part) <= MAX_KEY:
            texts.add(part.encode(errors="replace").decode())
        elif isinstance(part, float) and part.is_integer():
            texts.add(str(int(part)))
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
