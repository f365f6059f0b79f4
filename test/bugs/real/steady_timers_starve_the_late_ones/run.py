#!/usr/bin/env python3
"""Timers that were left to a type's second scan do not fire while other timers keep the shard's window full."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../timers_rig"))
from rig import *

PROBES, JOBS, PATIENCE = 16_000, 2000, 40
os.environ["GOMAXPROCS"] = "2"  # nodes of two cores


def play(c):
    if not CONTROL:
        c.probes(PROBES, 2000)  # some 7,500 timers a second, evenly spread, and of another type
    due = now() + 6000
    c.batch([dict(type="job", key=f"j{i}", message="arm", id="a", body=dict(Due=due, Count=1)) for i in range(JOBS)])
    time.sleep(max(0, due - now()) / 1000)
    fired, slowest = 0, 0
    while fired < JOBS and now() < due + PATIENCE * 1000:
        time.sleep(2)
        began = time.time()
        assert c.send(1, f"job/bystander{began}", "poke", "a") == 200
        slowest, asked, jobs = max(slowest, time.time() - began), now(), c.states("job")
        fired = sum(j["Fired"] for j in jobs)
    late = max(j["Late"] for j in jobs) if fired == JOBS else asked - due
    others = "" if CONTROL else f" The other type's timers were at most {c.lateness()[0]:.1f} s late."
    return late > 15_000, f"{fired} of {JOBS} timers had fired {late / 1000:.1f} s after their time. A send took {slowest:.1f} s at most.{others}"


main(__file__, play, make=SlowDisks, sync_ms=100, memory="1GiB")
