"""Keeps the text of an exception that nothing catches out of the node's log, since it may quote a message or a state."""

from __future__ import annotations

import sys
import threading
import traceback
from typing import Any


def withhold_texts() -> None:
    """Replaces Python's own reports. A hook that the program has set stays."""
    if sys.excepthook is sys.__excepthook__:
        sys.excepthook = lambda _, error, __: report(error)
    if sys.unraisablehook is sys.__unraisablehook__:
        sys.unraisablehook = lambda unraisable: report(unraisable.exc_value)
    if threading.excepthook is threading.__excepthook__:
        threading.excepthook = lambda ended: None if ended.exc_type is SystemExit else report(ended.exc_value)


def report_in_loop(_: Any, context: dict[str, Any]) -> None:
    """Is for an event loop, whose own report also quotes a callback's arguments."""
    if "exception" in context:
        report(context["exception"])


def report(error: BaseException | None) -> None:
    try:
        stack = "".join(traceback.format_tb(error.__traceback__ if error else None))
    except BaseException:  # from a module's loader. If a hook fails, Python prints the text.
        stack = ""
    print(f"keelhaul: an uncaught {type(error).__name__}, whose text is not logged\n{stack}", end="", file=sys.stderr)
