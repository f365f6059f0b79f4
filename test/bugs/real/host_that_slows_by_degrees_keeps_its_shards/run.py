#!/usr/bin/env python3
"""Three nodes take 3,000 small sends a second. For 40 s, n1 runs only for 10 ms between pauses, as a machine that swaps does.
The pauses grow from 0.1 s to 0.6 s within the first 4 s. With --control they are of 0.6 s from the first."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "disks_rig"))
from rig import *


def case(c):
    c.flags = ["--memory", "512MiB"]
    n1, n2, n3 = c.add(), c.add(), c.add()
    c.found()
    load = Load(c, 3000, actors=2000, open=100000)
    time.sleep(4)
    hosted = lambda: n2.view()["shards"]["total"] - int(sum(metric(n, "keelhaul_host_shards") for n in (n2, n3)))
    before, began, pause, kept = hosted(), time.time(), 0.6 if CONTROL else 0.1, []
    assert before > 0
    while time.time() < began + 40:
        n1.pause()
        end = time.time() + pause
        if time.time() > began + 5 * (len(kept) + 1):
            kept.append(hosted())
        time.sleep(max(0, end - time.time()))
        n1.pause(False)
        time.sleep(0.01)
        pause = min(pause * 1.15, 0.6)
    assert load.finish()
    wait = load.worst(began)
    return wait > 15 or kept[2] > 0, f"n1 hosted {before} shards, and then at each 5 s {kept}. Sends waited up to {wait:.1f} s"


main(__file__, case)
