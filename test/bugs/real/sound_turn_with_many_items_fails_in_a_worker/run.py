#!/usr/bin/env python3
"""A turn that looks up many scattered items takes a fraction of a second in the node, and always fails after two kills.

With --mail it comes as mail, which takes three minutes and ends parked.
"""
import os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../tokens_rig"))
from more import *

ITEMS, LOOKUPS = 200_000, 80_000
LOOK = {"do": "get", "n": LOOKUPS, "of": ITEMS, "seed": 1}


def timed(c, id, *ops):
    began = time.time()
    status, answer = c.request("POST", "/v1/actors/box/big/run", {"ops": ops}, {"Idempotency-Key": id, "Keelhaul-Timeout-Ms": "30000"}, timeout=40)
    return status, f"{status} in {time.time() - began:.2f} s {answer.get('detail', '')}".strip()


def case(c):
    for i in range(0, ITEMS, 10_000):
        assert timed(c, f"fill{i}", {"do": "put", "n": 10_000, "of": i, "size": 40})[0] == 200
    status, before = timed(c, "before", LOOK)
    assert status == 200, before
    if CONTROL:
        for n in 1, 2:
            c.stop(n, 15)
            c.start(n)
            assert c.ready()
    else:
        kill_two(c)
    time.sleep(3)
    if "--mail" in sys.argv:
        assert run(c, "sender", "1", {"do": "mail", "key": "big", "ops": [LOOK, {"do": "add", "n": 1}]})[0] == 200
        parked = lambda: c.request("GET", "/v1/actors/box/big/pending")[1].get("parked")
        until(lambda: parked() or c.state("big", "box")["num"], 160, 1)
        return not c.state("big", "box")["num"], f"before: {before}; afterwards the mail is {'parked' if parked() else 'not parked'}, and applied {c.state('big', 'box')['num']} times"
    tries = [timed(c, "after", LOOK) for _ in range(3)]
    return all(status == 500 for status, _ in tries), f"before the restarts: {before}; afterwards: {[text for _, text in tries]}"


main(case, init=("--shards", "3"))
