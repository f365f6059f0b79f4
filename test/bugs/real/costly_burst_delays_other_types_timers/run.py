#!/usr/bin/env python3
"""A burst of timers whose handler computes for some milliseconds takes the memory that all other timers need in order to fire."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../timers_rig"))
from rig import *

JOBS, BUSY_MS, PROBES, WATCH = 30_000, int(os.environ.get("BUSY_MS", 25)), 6000, 45
os.environ["GOMAXPROCS"] = "3"


def play(c):
    due = now() + 8000
    c.batch([dict(type="job", key=f"j{i}", message="arm", id="a", body=dict(Due=due, Count=1, Fire=dict(BusyUs=BUSY_MS * 1000))) for i in range(JOBS)])
    c.probes(PROBES, 4000)  # 1,500 timers a second, evenly spread, and of another type
    assert now() < due
    time.sleep((due - now()) / 1000)
    slowest = 0
    while now() < due + WATCH * 1000:
        time.sleep(1)
        began = time.time()
        c.send(1, f"job/bystander{began}", "poke", "a")
        slowest = max(slowest, time.time() - began)
    timers, mail = c.lateness()
    return timers > 15, f"During a burst of {JOBS} timers of {BUSY_MS} ms each, another type's timers were up to {timers:.1f} s late, and its mail {mail:.1f} s. A send took {slowest:.1f} s at most."


# The control has the same burst on the same processors, and room for all of it.
main(__file__, play, nodes=1, memory="8GiB" if CONTROL else "256MiB")
