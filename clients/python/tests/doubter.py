"""Makes each call that it is given, and prints its outcome. See test/clients/doubters_test.go."""

import json
import sys
import threading
from functools import cache
from typing import Any

import keelhaul

printing = threading.Lock()


@cache
def client_of(url: str) -> keelhaul.Client:
    return keelhaul.Client(url)


def outcome_of(order: dict[str, Any], logbook: keelhaul.Actor) -> str:
    try:
        if order["forget"]:
            logbook.forget(order["id"])
        else:
            logbook.send(order["message"], order["body"], id=order["id"], timeout=order["timeout_ms"] / 1000)
        return "ok"
    except keelhaul.Problem as problem:
        return problem.code
    except keelhaul.Unavailable:
        return "timeout"
    except keelhaul.Error as error:
        return type(error).__name__.lower()


def call(order: dict[str, Any], logbook: keelhaul.Actor) -> None:
    outcome = outcome_of(order, logbook)
    with printing:
        print(order["number"], outcome, flush=True)


def callers(logbook: keelhaul.Actor) -> set[object]:
    """Threads have no order until they are in the actor's line, which nothing public shows."""
    lines = logbook._process.get().lines
    with lines._lock(logbook._path):
        line = lines._lines.get(logbook._path)
        return set(line.turns) if line else set()


for order in map(json.loads, sys.stdin):
    logbook = client_of(order["url"]).actor("logbook", order["key"])
    earlier, thread = callers(logbook), threading.Thread(target=call, args=(order, logbook), daemon=True)
    thread.start()
    while thread.is_alive() and callers(logbook) <= earlier:
        thread.join(0.001)
