#!/usr/bin/env python3
"""One of a primary's three nodes cannot reach the bucket, and a minute later the region is lost. What does the successor lack? It needs SeaweedFS."""
import os, sys, time
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "standby_rig"))
from rig import *


def case(w):
    w.s3()
    place = "s3://west/archive"
    a = w.region("a").init().archive(place)
    b = w.region("b").stand_by(place)
    assert b.applied()
    if CONTROL:  # the worse fault
        a.kill(3)
    else:
        a.cut_bucket(n=3)
    acknowledged = []
    for i in range(60):
        a.send(f"cell/k{i}", "op", "1", {"note": "fee"})
        acknowledged.append(time.time())
        time.sleep(1)
    print(a.cli("doctor").said)
    a.kill_all()
    killed = time.time()
    b.must("promote", "--primary-is-down")
    lost = [t for i, t in enumerate(acknowledged) if b.get(f"/v1/actors/cell/k{i}")["position"] == 0]
    seconds = killed - min(lost, default=killed)
    return seconds > 20, f"the successor lacks {len(lost)} of 60 acknowledged sends, those of the last {seconds:.0f} s"


main(case)
