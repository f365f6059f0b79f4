#!/usr/bin/env python3
"""Four nodes on disks of 1 GiB, each about a third full. One is killed. 512 actors go on replacing their states for half a minute, which adds no data,
and then the load falls to 50 small sends a second. With --control the same turns are taken before the kill."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "disks_rig"))
from rig import *

REPAIR_AFTER, TURNS, FILLED = 45, 11000, 578


def case(c):
    c.flags = ["--memory", "512MiB", "--repair-after", f"{REPAIR_AFTER}s"]
    for _ in range(4):
        c.add(disk="1g")
    c.found()
    *rest, dead = c.nodes
    Load(c, 50, actors=500, readers=1)
    for k in range(4200):
        assert rest[k % 3].ask("POST", f"/v1/actors/cell/stored{k}/add", {"V": 1, "Fill": 100000}, "1", 10000)[0] == 200

    def churn():
        busy = Load(c, 500, actors=512, fill=50000, prefix="b", open=64, readers=0)
        assert until(lambda: busy.total >= TURNS if CONTROL else min(map(used, rest)) >= FILLED, REPAIR_AFTER - 3), f"the load was too slow: {busy.total}"
        assert busy.finish()

    if CONTROL:
        churn()
    time.sleep(2)
    before = [used(n) for n in rest]
    dead.stop()
    killed = time.time()
    if not CONTROL:
        churn()
    say("MiB in use before the kill", before, "and now", [used(n) for n in rest])
    short = lambda: next((n.get("replicas", 0) for n in rest[0].view()["nodes"] if n["name"] == dead.name), 0)
    time.sleep(max(0, killed + REPAIR_AFTER - time.time()))
    if until(lambda: short() == 0, 50):
        return False, f"all replicas were rebuilt {time.time() - killed - REPAIR_AFTER:.0f} s after --repair-after; the disks have {[used(n) for n in rest]} of 1024 MiB"
    said = {l for n in rest for l in n.cli("status")[1].splitlines() if "repair" in l}
    seen = f"50 s after --repair-after, {short()} shards still lack a replica. The disks went from {before} to {[used(n) for n in rest]} of 1024 MiB. status: {said}"
    rest[0].cli("node", "remove", dead.name, "--no-wait")
    mended = until(lambda: short() == 0, 25)
    time.sleep(8)
    return True, f"{seen}. After `node remove`, which passes over that wait: rebuilt {mended}, with {[used(n) for n in rest]} MiB"


main(__file__, case)
