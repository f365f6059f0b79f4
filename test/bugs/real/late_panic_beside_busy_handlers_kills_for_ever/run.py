#!/usr/bin/env python3
"""One handler leaves a time.AfterFunc that panics after 1.5 s, while a sound handler (or BUSY, up to 20) gets messages too.
Does any node die twice? With --control there is no sound load."""
import os, random, sys, threading, time

sys.dont_write_bytecode = True
sys.path[:0] = ["test/bugs"]
from releases import CONTROL, NODES, Cluster, Releases, main

BUSY = int(os.environ.get("BUSY", 1))


def late_panic(bin):
    with Releases(bin, "app") as c:
        c.start = lambda n: Cluster.start(c, n)

        def keep_sending(key, message):
            while not c.closed:
                c.send(random.choice(NODES), f"till/{key}-{random.randrange(9)}", message, str(random.random()), ms=2000)
                time.sleep(0.1)
        for i, message in enumerate(["note"] + [f"add{k % BUSY}" for k in range(0 if CONTROL else 20)]):
            threading.Thread(target=keep_sending, args=(i, message), daemon=True).start()

        def deaths_in(seconds):
            deaths, end = 0, time.time() + seconds
            while time.time() < end:
                for n in set(NODES) - set(c.up()):
                    deaths += 1
                    c.start(n)
                time.sleep(0.3)
            return deaths
        first, later = deaths_in(40), deaths_in(int(os.environ.get("LATER", 30)))
        return first + later > len(NODES), f"beside {0 if CONTROL else BUSY} sound handlers, nodes died {first} times in the first 40 s, and {later} times afterwards"


main(__file__, {"app": ["main.go"]}, late_panic)
