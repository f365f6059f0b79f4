"""Does each step that it is given, and prints what it was told. See test/clients/story_test.go."""

import sys
from concurrent.futures import ThreadPoolExecutor
from itertools import islice

import keelhaul

urls, key, *steps = sys.argv[1:]
client = keelhaul.Client(urls.split(","))
box = client.actor("shipment", key)


def do(step: str, number: int) -> list[object]:
    match step:
        case "pay":
            return [box.send("payment", {"cents": number}).position]
        case "crowd":
            with ThreadPoolExecutor(number) as pool:
                others = [client.actor("shipment", f"{key}-{i}") for i in range(number)]
                return list(pool.map(lambda other: other.send("payment", {"cents": 1}).position, others))
        case "erase":
            return [box.erase(id=str(number)).position, *(turn.position for turn in box.history() if turn.erased)]
        case "read":
            now = box.read()
            return [now.position, now.state["paid_cents"]]
        case "history":
            return [turn.position for turn in box.history(number)]
        case _:
            return [turn.position for turn in islice(box.watch(number or None), 1)]


for step, _, number in (step.partition("=") for step in steps):
    try:
        print(step, *do(step, int(number or 0)))
    except keelhaul.Error as error:
        print(step, getattr(error, "code", type(error).__name__.lower()))
