#!/usr/bin/env python3
"""The standby of an idle cluster of 512 shards is stopped for 35 s. When it is back, does it keep within --memory, and catch up?"""
import os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "standby_rig"))
from rig import *

MEMORY = 256


def case(w):
    place = f"{w.dir}/archive"
    a = w.region("a", memory=f"{MEMORY}MiB").init("--shards", "512")
    b = w.region("b", memory=f"{MEMORY}MiB")
    a.archive(place)
    b.stand_by(place)
    a.send("cell/acme", "op", "1", {"note": "first"})
    assert b.applied(), "the standby does not follow"
    if not CONTROL:
        b.kill_all(signal.SIGTERM)
    time.sleep(35)
    began = time.time()
    b.start_all()
    caught_up = until(lambda: b.status().get("applied_ms", 0) > time.time() * 1000 - 5000, 45, 1)
    peak, primary = max(b.peak(n) for n in b.nodes), max(a.peak(n) for n in a.nodes)
    return peak > 1.25 * MEMORY or not caught_up, (f"with --memory {MEMORY}MiB a node of the standby took {peak} MiB (the primary's {primary}); "
                                                   f"it {'has' if caught_up else 'has NOT'} caught up with an idle primary after {time.time() - began:.0f} s")


main(case)
