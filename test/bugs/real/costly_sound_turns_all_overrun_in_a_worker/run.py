#!/usr/bin/env python3
"""After two kills, a burst of sound turns that compute for some 40 ms each is let into the worker at once, where nearly all run out of time.

Each node has one processor of its own. With --timers they are timers, and not sends. The control restarts the nodes in order.
"""
import collections, json, os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../tokens_rig"))
from more import *

ACTORS, COMPUTE = 900, {"do": "compute", "n": 40}
CORES, start = sorted(os.sched_getaffinity(0)), Cluster.start


def start_on_one_core(c, n):
    os.sched_setaffinity(0, {CORES[n % len(CORES)]})
    start(c, n)
    os.sched_setaffinity(0, CORES)


Cluster.start = start_on_one_core


def batch(c, count, id, *ops):
    """Repeats what gets 429 or 503, and counts the final answers."""
    left, final, end = [f"box{i}" for i in range(count)], collections.Counter(), time.time() + 90
    while left and time.time() < end:
        sends = [{"type": "box", "key": key, "message": "run", "id": id, "body": {"ops": ops}} for key in left]
        status, answer = c.request("POST", "/v1/batch", {"sends": sends}, {"Keelhaul-Timeout-Ms": "15000"})
        statuses = [r["status"] for r in answer["results"]] if status == 200 else [503] * len(left)
        final.update(s for s in statuses if s not in (429, 503))
        left = [key for key, s in zip(left, statuses) if s in (429, 503)]
        time.sleep(0.5 if left else 0)
    return dict(final)


def timers(c):
    due = time.time() + 3
    assert batch(c, ACTORS, "set", {"do": "timer", "key": "t", "n": 3000, "ops": [COMPUTE, {"do": "set", "text": "fired", "n": 3}]}) == {200: ACTORS}
    fired = lambda: (answer := c.request("GET", "/v1/indexes/box/text?eq=fired&count=true"))[0] == 200 and answer[1]["count"]
    until(lambda: fired() == ACTORS, 140, 1)
    parked = len(json.loads(c.cli("parked", "--json").stdout or "{}").get("messages", []))
    return fired() < ACTORS, f"{fired()} of {ACTORS} timers had fired after {time.time() - due:.0f} s, and {parked} were parked"


def case(c):
    assert len(CORES) >= 3, "it needs three processors"
    if CONTROL:
        for n in 1, 2:
            c.stop(n, 15)
            c.start(n)
            assert c.ready()
    else:
        kill_two(c)
    time.sleep(5)
    if "--timers" in sys.argv:
        return timers(c)
    for i in range(12):  # so that the nodes know what the handler costs
        assert batch(c, 12, f"known{i}", COMPUTE) == {200: 12}
    began = time.time()
    answers = batch(c, ACTORS, "burst", COMPUTE)
    return answers.get(500, 0) > ACTORS / 10, f"{ACTORS} sound sends got {answers} in {time.time() - began:.0f} s"


main(case, init=("--shards", "3"))
