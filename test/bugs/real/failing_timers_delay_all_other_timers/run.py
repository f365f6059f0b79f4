#!/usr/bin/env python3
"""The timers of BOXES actors come due evenly over OVER seconds, and their handler panics. How late are the timers of
unrelated, sound actors? With --control the handler does not panic."""
import os, sys, time

sys.dont_write_bytecode = True
sys.path[:0] = ["test/bugs"]
from releases import CONTROL, Releases, main

BOXES, OVER = int(os.environ.get("BOXES", 200_000)), int(os.environ.get("OVER", 10))
os.environ.setdefault("GOMAXPROCS", "2")


def timers_of_other_actors(bin):
    with Releases(bin, "app") as c:
        start, clocks = time.time() + 45, [f"clock/c{i}" for i in range(16)]
        for ship in range(BOXES // 2000):
            c.must(f"ship/s{ship}", "unload", "1", {"Boxes": 2000, "FromMs": int(start * 1000), "OverMs": OVER * 1000, "Bug": not CONTROL})
        for clock in clocks:
            c.must(clock, "tick", "1")
        late = send = 0
        while time.time() < start + OVER + 50 and late < 20:
            time.sleep(2)
            began = time.time()
            c.must(f"clock/other{began}", "tick", "1")
            send = max(send, time.time() - began)
            late = max(c.state(clock)["LateMs"] for clock in clocks) / 1000
        return late > 15, (f"{time.time() - start:.0f} s after the first of {BOXES} {'sound' if CONTROL else 'failing'} timers was due, "
                           f"a client's send had taken up to {send:.1f} s, and a sound actor's timer had been {late:.1f} s late")


main(__file__, {"app": ["main.go"]}, timers_of_other_actors)
