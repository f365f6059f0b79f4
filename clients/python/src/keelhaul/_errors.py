"""The ways to fail. After any but Unknown, a send has not changed the state and never will."""

from dataclasses import dataclass
from typing import Any


class Error(Exception):
    """The base of this package's errors."""


@dataclass(frozen=True)
class FirstAnswer:
    """What an id was first answered: a `reply`, or if the handler `refused`, a `reason`.

    `erased` says that there was one, which has been erased since.
    """

    position: int
    token: int
    refused: bool
    reason: str
    reply: Any
    erased: bool = False


class Problem(Error):
    """A node's answer. Branch on `code`; `detail` is for people.

    `position` is that of the turn that refused or, with the code "expired", of the oldest turn still kept.

    The code "id_unverified" says that the id has had its turn, and that after a change of the message's type
    nothing shows whether with this message. `first` is then the answer that it had.
    """

    def __init__(self, status: int, code: str, detail: str, position: int | None = None) -> None:
        super().__init__(status, code, detail, position)
        self.status, self.code, self.detail, self.position = status, code, detail, position
        self.settled = False  # the cluster has barred all of the message's earlier attempts
        self.first: FirstAnswer | None = None

    def __str__(self) -> str:
        return f"{self.code}: {self.detail}"


class Refused(Problem):
    """The handler said no. The same id gets the same answer."""


class NotYet(Problem):
    """The handler said that the message is too early. Its id is still free: send it again later."""


class Unavailable(Error):
    """No node gave an answer in time. `__cause__` is the last thing that went wrong."""


class Unknown(Error):
    """The message may be applied, now or later. Send it again with this `id` to find out, unless that has expired."""

    def __init__(self, id: str) -> None:
        super().__init__(id)
        self.id = id

    def __str__(self) -> str:
        if isinstance(self.__cause__, Problem) and self.__cause__.code == "expired":
            return f"the message {self.id!r} may or may not be applied, and its id has expired; do not send it again"
        return f"the message {self.id!r} may or may not be applied; send it again with that id"


class Blocked(Error):
    """The message was not sent, since an earlier one to its actor is in doubt and is now rejected.

    `id` and `rejection` are those of the earlier one. Mend the cause and send again, or call `Actor.forget`.
    """

    def __init__(self, id: str, rejection: Problem) -> None:
        super().__init__(id, rejection)
        self.id, self.rejection = id, rejection

    def __str__(self) -> str:
        return (
            f"the actor's earlier message {self.id!r} may yet be applied, and is now rejected ({self.rejection}); "
            "mend that and send again, or call forget to go on without its order"
        )


# The status with which a node gives each code.
_STATUSES = {
    "invalid": 400,
    "unauthenticated": 401,
    "forbidden": 403,
    "not_found": 404,
    "unknown_type": 404,
    "unknown_message": 404,
    "method_not_allowed": 405,
    "id_reused": 409,
    "id_unverified": 409,
    "not_yet": 409,
    "expired": 410,
    "too_large": 413,
    "wrong_cluster": 421,
    "refused": 422,
    "predecessor_missing": 425,
    "overloaded": 429,
    "handler_failed": 500,
    "unavailable": 503,
    "minority": 503,
}


def verdict_of(status: int, document: Any) -> Problem | None:
    """Read an error, if a node could have given it. A proxy's may have the same form, and one of our codes."""
    try:
        return problem_of(document) if _STATUSES[document["code"]] == status == document["status"] else None
    except (KeyError, TypeError):
        return None


def problem_of(document: dict[str, Any]) -> Problem:
    kind = {"refused": Refused, "not_yet": NotYet}.get(document["code"], Problem)
    problem = kind(document["status"], document["code"], document["detail"], document.get("position"))
    problem.settled = document.get("settled") is True
    if isinstance(first := document.get("first"), dict):
        refused, reason = first.get("refused") is True, first.get("reason", "")
        erased = first.get("erased") is True
        problem.first = FirstAnswer(first["position"], first["token"], refused, reason, first.get("reply"), erased)
    return problem
