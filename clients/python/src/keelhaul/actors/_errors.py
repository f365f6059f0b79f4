"""What handlers raise, and what sequels are given."""

from __future__ import annotations


class Refuse(Exception):
    """A handler's or a provider's final "no". The message is consumed, and the turn changes nothing."""


class NotYet(Exception):
    """A handler's word that its message has come too early. It takes no turn, and may come again."""


class NotSent(Exception):
    """A provider's word that the service has not acted on this attempt, and never will.

    A connection that was refused shows that. A time-out or a 503 does not.
    """


class DeclarationError(TypeError):
    """A type or a handler that cannot be served. It stops the program as it starts."""


class Refusal(Exception):
    """The final "no" of an actor that was asked, or of a service that was called."""


class TimedOut(Exception):
    """No answer to a question came in time. The question may still be applied."""


class Unanswered(Exception):
    """A call has ended without its service's answer."""

    def __init__(self, why: str, may_have_acted: bool, last_error: str = "") -> None:
        super().__init__(why + (", and the service may have acted" if may_have_acted else ""))
        self.why = why
        """One of deadline, cancelled, gave_up, skipped and name_used."""
        self.may_have_acted = may_have_acted
        self.last_error = last_error
